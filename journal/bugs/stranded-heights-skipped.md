# A follower's cursor jumps over the receipts just under a damaged file

- Ids: `core/damaged-file-stream-skips-receipts`
- Status: fixed
- Found by: a model tester
- Test: [`ShelfTest.heightsWhoseCertificateLiesInAGapArePartOfIt`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**How it showed.** After one flipped bit, a follower missed up to 565 payments, and was told of no gap.

**Cause.** The top heights of one file are proved by a certificate in the next. With that dropped, a page passed over them, and its cursor lay beyond them.

**Fix.** For pages and for cuts, such heights are part of the gap.

**Cost.** A page reads about 32 heads at most for each gap.
