# A validator that leaves never answers those who wait for what it had admitted

- Ids: none
- Status: fixed
- Found by: a model developer, by reading
- Test: [`ChangingCommitteeTest.aLeaverTellsAllWhoWaitForWhatNoCutHasTaken`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java)

**Cause.** What no cut has taken is dropped when the epoch ends. One that stays closes its connections, so clients send again. A leaver kept them waiting, and showed the deployments as pending for good.

**Fix.** Once the handover is known, all that is pending is withdrawn, and those who wait are told to send it again.
