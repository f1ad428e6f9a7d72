# A TypeScript stream of one busy purse fell behind without bound

- Ids: `exchange4/busy-purse-outruns-typescript`
- Status: fixed
- Found by: a model tester, on a devnet with no fault
- Test: [`work.test.ts`](../../clients/typescript/test/work.test.ts)

**How it showed.** With 80 deposits a second to one purse, a follower was 25 s late after 60 s, on a whole core. Release 0.4.0 kept up, so this was a regression of reading each page from two validators.

**Cause.** Each validator shows its own sum of votes for a cut, so each cut with a deposit cost two pairings of some 40 ms, and there are 20 cuts a second.

**Fix.** A page's proofs are put together as a batch's are (`Chains`). Consecutive checkpoints are chained to the last of their block of 16, and votes that have been verified stand in for another validator's. Each receipt still gets a proof that holds alone.
Only remembering which checkpoints are certified would have been less code, but the proof that is handed over could then carry a liar's false votes.

**Cost.** Such a proof has up to 15 more checkpoints, about 3.5 KB.
