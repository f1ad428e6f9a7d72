# A follower from 0 skipped, in silence, what only one validator kept

- Ids: `apps/cut-off-archive-skipped`, `apps/liar-hides-longest-keeper`, `break-clients/false-pruned-notice`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`HistoryTest.anArchiveThatIsCutOffStillGivesWhatItHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.norWhatOnlyOneOfThemKeeps`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** `events --after 0` gave 3 of 123 payments, with no warning, in two cases. The archive was cut off from its peers but served clients. Or a liar played the archive, and one honest validator kept more than the rest.

**Causes.** A page that went forward asked only validators that were current, however old its heights. And a lone page was believed up to the second nearest place at which others had receipts again, so that one liar could not make a reader crawl.

**Fix.** A stale validator is asked for heights that it is over 200 past, and its page never seems the last. A lone page ends at the nearest such place. [The design](../pages-from-several.md) says what stops the crawl.
The command says where it starts, if older heights are pruned. At first it also said so when an archive had searched them and found nothing, since it was given the next page's lowest height.

**What failed.** At first a stale validator was asked for any height that it had. Two of them then ended a first page early, which `twoStaleValidatorsDoNotBearEachOtherOut` forbids.

**Cost.** A stale validator is asked too. An archive that is down was [another bug](reader-skips-a-down-archive.md).
