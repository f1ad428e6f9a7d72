# Two restarts of an archive while a source was down stranded a hold there

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`CutHoldTest`](../../network/validator/src/test/java/tollgate/validator/feed/CutHoldTest.java)

**Seen.** 130 s after another validator had pruned a cut, that source still kept it, and had two holds. Nothing was lost.

**Cause.** A run named only the one before it, to take [its hold](../holding-cuts.md) over. The source had never heard of that one.

**Fix.** A request names the folder and a rising number of the run. It takes over the hold of the folder's latest run below it.

**Rejected.** To name the last few runs, which a loop of crashes would outlast. To name only the folder, which would let an earlier run's late request move the hold.

**Cost.** The request's fields and the notes' names changed. No release has the old ones.
