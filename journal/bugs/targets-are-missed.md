# The targets for waits and rates are missed

- Ids: none
- Status: open
- Found by: runs on one machine and on 300
- Test: none. Speed is shown by benchmarks, and [the manual](../../docs/performance.md#repeating-them) says how to repeat them

**Seen.** On 0.8.0 the waits at 10,000 a second were 635 ms at the median and 985 at the p99, and 3.5% was shed at 20,000. One core carried 9,246 of 10,000. [The manual](../../docs/performance.md) has every figure.

**Cause.** [A deployment costs about four times its floor](../cost-of-0.8.0.md).

**Tried.** For 0.9.0 checked blocks became rows, and the door, the store, the loop and both engines were reworked. A deployment costs [about 0.9 of what it did](../cost-of-0.9.0.md), and the waits on 300 validators are [633 and 842 ms](../where-the-time-goes-in-0.9.0.md). Those entries say what stands in the way.

**To try.** Run disjoint calls side by side, which helps only from four cores.
