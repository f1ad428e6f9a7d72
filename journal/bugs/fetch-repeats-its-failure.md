# A fetch from several damaged copies could fail in the same way for ever

- Ids: `store/fetch-repeats-its-failure`
- Status: fixed
- Found by: the simulator, when an unrelated change moved its timing
- Test: [`StateOnDiskTest.damageThatOnlyAPeersFetchMeetsIsMendedAfterThatFetch`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java)

**How it showed.** A validator with an empty disk fetched from three peers, each with a few damaged chunks of its own. Every chunk was whole somewhere, but it never finished.

**Cause.** A server that cannot serve a chunk is dropped for the rest of that try. Each retry asked for the lacking chunks in order, and so gave each server the chunk that it had just failed at.

**Fix.** A retry begins at a random one of the lacking chunks.
