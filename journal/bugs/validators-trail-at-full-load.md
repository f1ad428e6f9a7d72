# With no fault, some validators trail at full load, and leave less to spare

- Ids: none
- Status: open
- Found by: runs on 300 validators
- Test: none. It is a measure of real machines, and the simulator charges only the costs that it is told
- Meanwhile: keep cores to spare, and replace machines that show `catching-up`

**Seen.** Of 300, up to about 20 were not ready at [10,000 a second](../full-load-faults-on-real-machines.md), and a quarter trailed at [20,000](../twenty-thousand-on-real-machines.md). They sign no results meanwhile, so fewer than 99 can fail without a slowdown.

**Cause.** One thread runs cuts, and on a slow host it keeps up only by leaps.

**To try.** Make a deployment cheaper for that thread, or let a slow member sign a result once over a third have.
