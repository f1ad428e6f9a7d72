# Disks restored from before a committee grew can go on in their ended epoch

- Ids: none
- Status: open
- Found by: a model tester
- Test: [`RestoredDisksTest.aSoleFoundersBackupDoesNotGoOnInItsEndedEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`RestoredDisksTest.norDoesOneThatHearsNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)
- Exposed: a quorum of an ended epoch that is restored with old network files, on rebooted machines or into other folders, while no later member reaches them in their first 2 s
- Meanwhile: never restore a validator's folder, and keep its network file current

**Seen.** A network of one grew to four. The founder's folder was restored from before that. It was `ready` in the first epoch after 3 s, and certified a second history, though the other three ran. Four restored disks of nine did the same. So does 0.6.0.

**Cause.** A disk is trusted on the answers of its own epoch's committee. A node looked for a later epoch only while its height stood still, and these never did.

**Fix.** A restarted validator never begins to vote on its disk's word in an epoch that it knows has ended. It knows from its machine's trace of a later vote, from its network file, or from a peer's tidings, which it now reads at once.
Tidings now also go from caller to called, since it dials no joiner, and both sides of a pair redial within 1.6 s.

**What remains.** With none of the three, it cannot be told from a sole founder after a power cut, which must go on.
Another model tester got there with no reboot, twice of two times, by restoring into a new folder while the joiners were paused. `NodeFiles` names the trace after the data's path, where the network and the key might do.

**Cost.** To roll a test network back past a handover, delete its `/dev/shm/tollgate-votes-*` too.

A caller whose hello is refused keeps its connection for up to 1 s.
