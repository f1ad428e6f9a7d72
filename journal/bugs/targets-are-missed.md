# The targets for waits and rates are missed

- Ids: none
- Status: open
- Found by: runs on one machine and on 300
- Test: none. Speed is shown by benchmarks, and [the manual](../../docs/performance.md#repeating-them) says how to repeat them

**Seen.** On 0.8.0 the waits at 10,000 a second were 635 ms at the median and 985 at the p99, and 3.5% was shed at 20,000. One core carried 9,246 of 10,000. [The manual](../../docs/performance.md) has every figure.

**Cause.** [A deployment costs about four times its floor](../cost-of-0.8.0.md).

**To try.** Keep checked blocks in flat arrays that the ledger reads, and run disjoint calls side by side.
