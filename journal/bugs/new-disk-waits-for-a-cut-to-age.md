# A new disk can wait a minute before it fetches any cut

- Ids: `new-disk-waits-for-a-cut-to-age`
- Status: fixed
- Found by: a model developer, beside validators of 0.8.0
- Test: [`LackedCutsTest.aNewDiskThatHasLeaptDoesNotWaitForItsCutsToAge`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java)

**Seen.** A wiped validator had all its receipts after 30 s, did nothing for 42 s, and then fetched its cuts in 2.

**Cause.** The log of cuts knows of a gap only below a cut that it has. So a new disk copied the first cut that it was given at once. But if it leapt over that one, its first receipts lay higher, copying began there, and nothing was copied until a cut had aged.

**Fix.** It copies all up to the height at which it first served.
