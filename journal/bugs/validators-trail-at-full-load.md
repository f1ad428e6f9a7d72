# With no fault, some validators trail at full load, and leave less to spare

- Ids: none
- Status: open
- Found by: runs on 300 validators
- Test: none. It is a measure of real machines, and the simulator charges only the costs that it is told
- Meanwhile: keep cores to spare, and replace machines that show `catching-up`

**Seen.** Of 300, up to about 20 were not ready at [10,000 a second](../full-load-faults-on-real-machines.md), and a quarter trailed at [20,000](../twenty-thousand-on-real-machines.md). They sign no results meanwhile, so fewer than 99 can fail without a slowdown.

**Cause.** One thread runs cuts, and on a slow host it keeps up only by leaps.

**Since then.** An overload [waits for nine-tenths](../pace-of-nine-tenths.md). A load that a quorum can carry waits for no one, since that would turn users away. In the last run those who trailed at 10,000 a second took from 1.6 to 4 times as long for a deployment as the median validator.

After an overload of 300, up to 36 were not ready while the retries lasted, against a bound of 30. Whether holding those back further has mended that is not known.

**To try.** Make a deployment cheaper for that thread. Signing what others have computed [was turned down](needed-survivor-is-silent.md).
