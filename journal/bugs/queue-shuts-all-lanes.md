# One liar's queue shuts every lane

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model tester, on four real validators
- Test: [`UnrunTest.aLaneWithinItsShareFitsWhateverAnotherOwes`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java)

**How it showed.** A liar offered 8 MB of unfunded deployments, once. No receipt came for 23 to 42 s, while honest leaders made prompt, empty cuts.

**Cause.** An entry of 190 bytes counted for 1,200 once it was queued. That took the total past a ceiling above which no block fitted, even from a lane that owed nothing.

**Fix.** The ceiling is gone. Shares add up to one pool, so blocks could never reach it, and it bound only when the queue had grown by itself. A lane within its share now always fits.

**Left.** Queueing such entries is slow, and the pool does not count that. On a machine that was far short of CPU, the same liar still caused a silence of 14.9 s while its blocks ran, and its control one of 25.9 s. No prompt cut left the payments out.
