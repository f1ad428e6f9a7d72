# One crash as a recovery ends leaves the network halted

- Ids: `upkeep/crash-at-end-of-recovery-halts`
- Status: fixed
- Found by: a model tester
- Test: [`HandoverCrashTest.aLostDiskThatCrashesAsARecoveryEndsVotesInTheNextEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)

**How it showed.** A validator with a lost disk was killed after the recovery's handover was certified, and before it moved on. It arrived lost in the new epoch, which then had no quorum.

**Cause.** That the survivors had answered for its disk was known only in memory, and they had left the epoch by the time it asked again.

**Fix.** It writes the mark `votes-covered` when they have all answered. That proves that no later epoch had begun, so the key has voted in none, and the next vote log may be formatted.
The mark does not make the disk intact: in the old epoch it must hear the survivors again at each start, and it can never be named as one.

**Not done.** Formatting on the order alone would also spare a validator that was never started in the old epoch. But an old order on a disk that was wiped later would then let a key vote twice.

One that reached the next epoch over 10 s after it began [once waited for its operator](late-after-a-recovery-waits.md).
