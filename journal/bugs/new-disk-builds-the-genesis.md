# A validator on a new disk builds the genesis before it fetches the present

- Ids: `new-disk-builds-the-genesis`
- Status: fixed
- Found by: a model developer, timing a return on real processes
- Test: [`ComingBackTest.itBuildsNoGenesisThoughItHasAMark`](../../tools/sim/src/test/java/tollgate/sim/stories/ComingBackTest.java)

**Seen.** With 2 million purses a wiped validator of one core showed `starting` for 10 s, and then ran the first cuts of the network's life. With 20 million the genesis takes 30 s.

**Cause.** Only a disk with no file at all waited for its peers' offers. A node marks its store against copies before the validator starts, so no real disk was that empty. The simulator's disks have no such mark, so every story passed.

**Fix.** A disk is empty if it has no file of data, whatever marks it has. [It was at the present 10 s after its start](../returns-at-full-load.md), where that had been 20.
