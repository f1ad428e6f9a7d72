# With a third of the disks lost, the network halts until its operators recover it

- Ids: N36
- Status: not a bug
- Found by: a model developer, by reading
- Test: [`ChangingCommitteeTest.aWipedDiskDoesNotWinBackItsVoteByChangingEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), [`ChangingCommitteeTest.aRecoveryLosesNoReceiptThoughOnlyOneSurvivorSawTheLast`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java)

The halt is what keeps receipts safe, past the limit of fewer than a third.

Of four validators, let C and D lose their disks. A receipt may rest on A, C and D. If A is silent, then B, C and D cannot tell that from a run with no such receipt, so they must not go on.
If A answers, they still cannot tell that no other process, or frame on its way, holds the votes that C and D have forgotten. With those, one liar could certify a second history.
A recovery is the operators' word on both points, and it shows in the handover because it assumes more than consensus does. Without a quorum's keys nothing could prove to a client that the next committee is the true one.

What was wrong in recoveries is under [a crash at their end](crash-at-end-of-recovery.md) and [a pending change](pending-change-hides-recovery.md).
