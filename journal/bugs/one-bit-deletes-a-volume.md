# One bad bit makes an archive delete 16 MiB of whole receipts

- Ids: `operator/one-bit-deletes-archived-receipts`
- Status: fixed
- Found by: a model tester
- Test: [`ShelfTest.aFlippedBitCostsAtMostItsOwnHeight`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java), [`ShelfTest.anArchiveKeepsWhatLiesBeyondDamageThatItFindsAsItOpens`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**How it showed.** A look-up met one bad bit, and the only archive unlinked the file for peers to replace. None had it. Two archives with different bad bits lost it on both.

**Cause.** Any failed checksum dropped the whole volume. A start also cut an open volume off at the first bad frame, as if that were a torn tail.

**Fix.** Every whole height is first copied to new volumes, and synced. Heights are found by the index and by the frames' lengths, and never by searching bytes that users chose.
Only what is damaged becomes a gap. An archive also keeps the old file, as `damaged-history-…`.

**Cost.** Finding damage rewrites up to 16 MiB. [A scrub](history-never-scrubbed.md) finds what no one reads.
A bad length in the last 1 MiB of an open volume, found at a start, cannot be told from a torn tail.
