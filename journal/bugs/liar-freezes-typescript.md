# One liar froze a TypeScript process, with a long page or with fast streams

- Ids: `apps/long-page-freezes-typescript`, `apps/bell-flood-starves-backend`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** A page with 2,000 copies of one receipt, under two certificates in turn, stopped the event loop for 85 s. With 1,001 followers, streams of marks stopped it for 37 s, and a payment ended `unknown`.

**Cause.** Nothing bounded the work that one validator could cause. A page could have any number of items, each a pairing, all in one piece. The streams that [many followers](ts-followers-starve-backend.md) listen to were read as fast as they came, so this half was a regression.

**Fix.** A page that is longer than was asked for is a false answer, and other work goes on between its items. All the streams of one validator share a fifth of the thread (`Pace`).

**Cost.** A stream that has more than that to say falls behind, and its follower then waits for its turn to poll.
