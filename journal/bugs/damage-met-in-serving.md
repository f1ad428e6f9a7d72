# Damage that a peer's request meets is ignored

- Ids: `ops/served-damage-stays-ready`
- Status: fixed
- Found by: two model testers, by reading and on real processes
- Test: [`StateOnDiskTest.damageThatOnlyAPeersFetchMeetsIsMendedAfterThatFetch`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java), [`LogTest.damageThatAReadHasMetGoesWithTheRecordsAroundIt`](../../foundation/host/src/test/java/tollgate/host/LogTest.java)

**How it showed.** A validator that could not read a chunk of its state for a peer stayed `ready`, and logged nothing. One that could not read a cut kept appending to that file, and counted as a lost disk at its next start.

**Cause.** Both took a failed read to mean that the part had been pruned meanwhile.

**Fix.** If the state's log still has that part, the validator warns, shows as `filling`, and reads through its state again, which mends it as after a start. A file of cuts in which a read has failed takes no more records,
so the usual pruning removes it two snapshots later.

**Why it waits.** Mending drops the state. If each server has a bad chunk of its own, mending at once would destroy the copies from which the peer is piecing together a whole one. So it waits until no one has fetched for 10 s, or for ten minutes at most.

**Cost.** None without damage. A restart before the file of cuts has gone still counts as a lost disk.
