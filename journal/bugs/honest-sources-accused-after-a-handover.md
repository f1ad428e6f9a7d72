# A node that was an epoch behind accused honest sources of a bad snapshot

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`HandoverCrashTest.norDoesAFollowerForTheStatesOfTheNextEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)

**Seen.** A follower that restarted after a handover logged `served a bad snapshot` of four honest sources.

**Cause.** It checked the next epoch's certificates against its own committee. Only the epoch's last state was excused.

**Fix.** A head above the epoch's start that cannot be verified proves nothing against its server, which is passed over without blame.

**Cost.** A liar's forged head is passed over in silence too. False chunks are still named.
