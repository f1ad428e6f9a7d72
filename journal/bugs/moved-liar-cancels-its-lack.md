# A liar with two addresses made readers skip a ready archive

- Ids: `exchange5/moved-liar-cancels-its-lack`
- Status: fixed
- Found by: a model tester, with a lying proxy at an old address and another validator down
- Test: [`HistoryTest.aLiarWhoGivesAPageAtOneAddressDoesNotCallItPrunedAtAnother`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** The liar said `pruned` at its new address, and gave an empty page at its old one. Followers from `0.0` began at the newest payment in 8 runs of 8.

**Cause.** One key was counted in two ways. `PageTally` did not count it among those who lack the page, so no proof was asked of the archive. `Inquiry` did, so the read ended as `pruned`.

**Fix.** Neither counts a member that has given a page, so the read fails as `not-ready`. In TypeScript a page from an address that no longer counts also cancelled a lack, and now does not.
