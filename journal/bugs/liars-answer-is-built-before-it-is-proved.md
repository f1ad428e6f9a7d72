# One liar's answer froze or ended a TypeScript process

- Ids: `exchange4/wide-receipt-freezes-typescript`, `exchange4/deep-state-kills-typescript`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`work.test.ts`](../../clients/typescript/test/work.test.ts)

**How it showed.** An unsigned receipt with 10 million empty lines stopped the event loop for 80 s. A page of state with 2,200 nested lists ended the process, and no `catch` could stop it.

**Cause.** An [earlier fix](liar-freezes-typescript.md) bounded a page's items, but not one item. A receipt was decoded, and each line parsed, before any proof was checked. State had no limit on depth, and what a tally threw was left unhandled.

**Fix.** Every list in an answer has a limit, but for a receipt's, which the ledger does not bound by count. So a receipt is only skimmed until it is proved. A dry run and a page of state have no proof, and get the limits that their work and size imply. Whatever a read throws fails that read.

**What remains.** Skimming or parsing an answer of the largest size, 32 MiB, still takes the thread for a moment, and the liar is then avoided for a minute.
