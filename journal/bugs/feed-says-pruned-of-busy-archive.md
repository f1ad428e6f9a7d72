# One passing fault of the archive ends the feed as `pruned`

- Ids: `clients/feed-says-pruned-of-busy-archive`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** Three validators have pruned, and the fourth is an archive. An indexer reads the feed from 0. A proxy gives the archive's second answer one fault: `busy`, `not-ready` or a reset connection. libfaketime stands in for two hours.

**Expected.** TypeScript asks again and goes on. Java fails, at worst, with a problem that may be tried again.

**Seen.** `pruned` after height 16, in both clients and for each fault, though the archive keeps every height and has just answered. TypeScript's loop ends, which would end `indexer.ts`. Java's problem `needsArchive`, which tells its reader not to try again. Books that believe this and skip ahead lose those deposits.

**Cause** in 0.6.0 (read, and it fits). `clients/typescript/src/inquiry.ts:95` and `clients/java/src/main/java/tollgate/client/Inquiry.java:240` wait for a crowded archive only if the tally `skipsWhatIsPruned`. Only histories set that. So two validators' `pruned` ends the feed's read, and `feed.ts:34` throws it. By the code a timeout does the same, so the smaller page for a thin link is never tried.
