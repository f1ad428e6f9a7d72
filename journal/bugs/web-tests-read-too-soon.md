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

**Two more causes showed only in runs.**

- A proof of an archive's page stops after a second. A liar's first heights are true, so a slow follower from `0.0` went on from there, and was told `pruned`. That is safe, and the same as when an archive dies. Two tests now stop the clock.
- `committee propose` gives up if all validators are silent for 5 s. The fixture repeats it on that error alone.

**Runs.** Each ran one test file, three or so at a time on four cores, with a random mix of faults: one validator 0.3 to 1.5 s behind, pauses of up to 2 s for a validator and 3.5 s for Node.js or Chromium, stalls of up to 8 s, delayed requests, and payments spread over cuts.

| Tests | Runs | Failed |
|---|---|---|
| Before | 12 | 4 |
| With all but the last fix | 38 | 1, in `committee propose` |
| After | 15 | 0 |

The harness itself ended two more runs, by a hang-up signal.

**Limit.** Deadlines of 30 or 60 s remain. One ran out on a network that was two minutes older than usual, with delayed requests and a client that was patched to prove one step a page.

[The earlier fix](web-test-needs-a-quick-liar.md) mended one test of the third kind, and looked no further.
