# One liar's repeated receipts held up every deposit of a TypeScript backend

- Ids: `exchange4/liar-stops-followers-clocks`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`work.test.ts`](../../clients/typescript/test/work.test.ts)

**How it showed.** The liar answered 100 followers with 50 copies of a true receipt each. None of 100 deposits was credited in 90 s, and `onBehind` was not called.

**Cause.** All of a page was verified, at a pairing for each item, before its order was looked at. The read's timers stand still during that work, so no other validator was asked.

**Fix.** Each item's place is checked before the next is verified, and no receipt may come twice. So each pairing but one buys a true receipt that the reader lacks. It costs nothing.
