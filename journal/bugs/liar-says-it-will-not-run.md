# One liar made TypeScript say that a payment would not run, and it then ran

- Ids: `exchange4/liar-says-it-will-not-run`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "no reason lets one validator say that a payment will not run"

**How it showed.** While the honest validators were silent, a liar answered `pruned` with the reason `malformed`. `submit` ended with that problem, which invites a second payment.

**Cause.** The exception for 0.4.0's `invalid`, which later rules may take, looked only at the reason. So it exempted any code from being borne out, and the error was passed on as it came.

**Fix.** The exception is for `invalid` alone, as in Java.
