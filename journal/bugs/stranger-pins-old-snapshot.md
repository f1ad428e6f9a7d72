# Anyone can stop a validator from ever freeing its cuts and its state's log

- Ids: `storage/stranger-pins-old-snapshot`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.aStrangerKeepsASnapshotForTenMinutesAndNoLonger`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java)

**Seen.** A client asked `POST /v1/feed` for one snapshot's head every few seconds. After 14 minutes that snapshot was still there, with every cut and all the state's log since.

**Cause.** Any request renewed a snapshot's use for 10 s, without end.

**Fix.** Readers keep a snapshot until the newest is ten minutes younger, or for as long as a fetch at 8 MB/s takes. A short disk keeps none for a guest.

**Cost.** A slower fetch must go on from a newer snapshot.
