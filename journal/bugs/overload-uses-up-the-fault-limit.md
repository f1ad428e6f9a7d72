# An overload left the slowest third of the validators behind

- Ids: none
- Status: fixed
- Found by: a model, on [300 validators](../where-the-time-goes-in-0.9.0.md)
- Test: [`UnevenOverloadTest`](../../tools/sim/src/test/java/tollgate/sim/stories/UnevenOverloadTest.java)

**How it showed.** Offered twice 10,000 a second for 30 s, 72 of 300 were not ready, and stayed so while the retries lasted.

**Cause.** Doors admit as fast as a quorum certifies, so the load settled at the limit of the 201st validator.

**Fix.** While doors shed and too many fall behind, results are [signed at a slower machine's pace](../pace-of-nine-tenths.md), and retries wait. On 300, at most 30 were then not ready in the overload, and 36 during its retries. Those have been held back further since, which only the simulator has run.
