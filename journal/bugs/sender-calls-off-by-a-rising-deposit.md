# A sender can call a queued plain call off by closing its payee's purse

- Ids: none
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`EarmarksTest.aSenderCannotCallAPlainCallOffByClosingItsPayeesPurse`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A plain call's deposit rose by a unit when its payee's purse closed. With an exact balance, or an exact ceiling, it was then refused. The same follows for one that was queued before its imports' growth was known.

**Cause.** It was priced again at its turn, and only the old price was earmarked.

**Fix.** A call with a place puts up as much of a rise as its purse has free and its ceiling allows, and runs. At worst it outgrows its deposit, as any run may.

**Rejected.** Earmarking the worst case needs the imports' code, and would cost exact purses their places.
