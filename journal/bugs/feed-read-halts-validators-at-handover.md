# Validators halt at a change of committee if followers are reading old cuts

- Ids: `consensus/feed-read-halts-validators-at-handover`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.readsOfOldCutsOutlastAHandover`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java)

**Steps.** Four validators. Eight readers at each send `POST /v1/feed` for old cuts, as a follower does while it catches up. Anyone may. The operators then submit an ordinary change. No fault is needed.

**Expected.** All four move on.

**Seen.** Most exit with 70, saying "the disk failed or is full", for a `ClosedChannelException` on `cuts-v1-…`. The network stops until they are restarted.

**Cause** in 0.6.0, confirmed by the stack trace. In network/validator/src/main/java/tollgate/validator, `feed/Feeder.java:203` binds a read to the present epoch's archive (`Epoch.java:169`), and queues it in `Peers`, outside the bulk worker's order. `Epoch.leave` (`Epoch.java:254`) closes that archive while the read waits. `Archive.readWhole` (network/consensus, `Archive.java:145`) catches only `MalformedException`.

**Fix.** A read picks its archive when its turn comes, on the worker that also closes archives. After the close it reads the same files as an ended epoch's. The simulator had missed this because its disk lets closed files be read.

**Cost.** None.
