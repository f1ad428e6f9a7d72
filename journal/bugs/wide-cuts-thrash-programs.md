# A wide cut checked the same programs for every call

- Ids: `kernel/wide-cuts-thrash-programs`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceWorkTest.aWideCutChecksEachProgramOnce`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java)

**Seen.** With cuts for four cores, a thousand calls stopped receipts for 30 s.

**Cause.** A cut pays for a program once, and could pay for more than the cache of 1 MiB held.

**Fix.** The cache's size follows from the cut's: all that a full cut and its last call can pay for. No result changes. The first test passed without the fix, since its programs took only 21 KB each.

**Cost.** The cache holds 2 MiB of programs at one core, and 5.3 MiB at eight. Decoded, the worst take 36 times that.
