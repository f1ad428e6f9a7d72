# Tests of the TypeScript client and the explorer took it that no validator lags

- Ids: none
- Status: fixed
- Found by: CI, and a model developer who then read every test of the `web` part
- Test: [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "one liar does not keep a run from ending"

**How it showed.** `client.receipt` gave `running` for a run whose final receipt the test already had. With all that its peers send to validator 1 delayed by 800 ms, the test failed in the same way. With validator 3 delayed, which it does not ask, it passed.

**Cause.** The final receipt came from one validator. Another was some cuts behind and truly said `running`, and with the liar that made the two denials that end a look-up.
No promise is broken: a look-up takes no `minHeight`, and a ready validator may be seconds behind. The test was wrong, and many others read just after a write too.

**Fix.** The fixtures have three rules, and the client is unchanged.

| Luck | Rule |
|---|---|
| A validator lags | `Devnet.submit` and `deploy` return once every validator has the receipt's height |
| A stall of 5 s makes honest validators `stale` | Stand-ins and the explorer's look-ups wait for the real validator to be ready |
| An answer takes over 200 ms, so the client hears others | A client of stand-ins passes over no one, unless the test is about silence |

Tests that gave a short receipt 20 tries, or the overview 8 s of traffic, now go on until they see it.

[The earlier fix](web-test-needs-a-quick-liar.md) mended one test of the third kind, and looked no further.
