# A liar with two addresses was both the archive and those who had pruned

- Ids: `users/moved-liar-counts-twice`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.aLiarWithTwoAddressesIsNotBothTheArchiveAndOneOfThoseWhoHavePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar with two addresses"

**How it showed.** A liar that had moved said `pruned` at one address, and gave a page that reached far ahead at the other. While the others were down for a handover, followers took that page, and heard nothing ever after.

**Cause.** Answers were counted by key, but denials and `pruned` by address.

**Fix.** All are counted by key, and one that gave a page is not among those who lack it. A read no longer stops trying the validators that are down only because one has pruned.
