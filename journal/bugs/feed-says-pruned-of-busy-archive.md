# One passing fault of the archive ends the feed as `pruned`

- Ids: `clients/feed-says-pruned-of-busy-archive`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts), [`FollowersTest`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java)

**Steps.** Three validators have pruned, and the fourth is an archive. An indexer reads the feed from 0. A proxy gives the archive's second answer one fault: `busy`, `not-ready` or a reset connection. libfaketime stands in for two hours.

**Expected.** TypeScript asks again and goes on. Java fails, at worst, with a problem that may be tried again.

**Seen.** `pruned` after height 16, in both clients and for each fault, though the archive keeps every height and has just answered. TypeScript's loop ends, which would end `indexer.ts`. Java's problem `needsArchive`, which tells its reader not to try again. Books that believe this and skip ahead lose those deposits.

**Cause** in 0.6.0 (read, and it fits). `clients/typescript/src/inquiry.ts:95` and `clients/java/src/main/java/tollgate/client/Inquiry.java:240` wait for a crowded archive only if the tally `skipsWhatIsPruned`. Only histories set that. So two validators' `pruned` ends the feed's read, and `feed.ts:34` throws it. By the code a timeout does the same, so the smaller page for a thin link is never tried.

**Fix.** Every read has the rule that only histories had: no `pruned` while someone who may keep the answer has yet to say. Those who failed are asked four more times before they count as down, and the feed awaits even those that are down. `receipt` no longer gives a follow-up in place of such a failure.

**Cost.** A feed below what anyone keeps fails as `not-ready` while a validator is down. Other searches then take 0.4 s longer. [A liar who stays busy](busy-liar-hides-pruned.md) now turns any `pruned` into `not-ready`, so `OneValidatorsWordTest`, which demanded `pruned` there, was wrong and has been changed.
