# When a third fail at full load, the slowest survivor sets the rate

- Ids: none
- Status: open
- Found by: [runs on 300 validators](../full-load-faults-on-real-machines.md)
- Test: [`LeapsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) has the causes that were found. The simulator's slow survivors pass. None is expected to fail: it showed on 300 real machines, and the simulator charges only the costs that it is told
- Meanwhile: keep cores to spare, and replace machines that show `catching-up` under the usual load

**Seen.** 99 of 300 were killed at 10,000 a second, on noisy hosts. No receipt came for 19 s, and then the network carried about 3,000 a second until they were back.

**Cause.** Every survivor's vote was needed. One had begun to fetch a snapshot seconds before the kill, and 21 MiB took it 19 s. Afterwards the slowest machine set the rate.

**Since then.** [Leaps were slow](../leaps.md#why-those-fetches-were-slow) because they came from far servers, behind old receipts. That is mended, and a validator that has lately leapt keeps its ledger while it is near the present. On one machine the silence is 2 to 3 s. In one run on 300, on calmer hosts, it was 0.25 s. But one starved host still held the network to about 7,500 a second, and the rest of the load was shed.
