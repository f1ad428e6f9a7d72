# Disks restored from before a committee grew went on in their ended epoch

- Ids: none
- Status: fixed
- Found by: model testers
- Test: [`RestoredDisksTest.aSoleFoundersBackupDoesNotGoOnInItsEndedEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`RestoredDisksTest.aQuorumOfCopiesNeedsItsOperatorsWordThoughAllHaveAnswered`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`ResumeTest.anImageIsKnownToBeOldWhereverOnItsMachineItIsStarted`](../../tools/cli/src/test/java/tollgate/cli/network/ResumeTest.java), [`VoteMarkTest`](../../network/node/src/test/java/tollgate/node/config/VoteMarkTest.java)

**Seen.** A network of one grew to four. The founder's folder was restored from before that. It was `ready` in the first epoch after 3 s, and certified a second history, though the other three ran. Four restored disks of nine did the same. So does 0.6.0.

**Cause.** A disk is trusted on the answers of its own epoch's committee. A node looked for a later epoch only while its height stood still, and these never did.

**Fix.** A restarted validator never begins to vote in an epoch that it knows has ended, not even past the fence. It knows from its network file or a peer's tidings. It now reads those at once, and they also go from caller to called.
With no word from anyone, [each sign of its own](../trusting-a-disk.md#what-speaks-against-a-disk) stops it: a later vote in its machine's trace, a later `KEY.voted-N`, or a folder that is a copy.

**What failed.** The first fix had only the trace, and named it after the data's path. A tester forked it with a new path, and a reboot did as well. It ignored the marks of later epochs, and let copies bear each other out.

**Cost.** After a stop of all, copied folders can need `resume`, as a sole validator's does after a move. A caller whose hello is refused keeps its connection for up to 1 s.

An image on a rebooted machine that hears nothing has no sign at all. [No fix exists for that](restored-disks-can-still-fork.md).
