# A dry run carried the signatures, so whoever saw it could make the payment

- Ids: `clients/dry-run-pays`
- Status: fixed
- Found by: a model tester
- Test: [`OneValidatorsWordTest.aDryRunCarriesNoSignature`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

A proxy that posted each dry run's body to `/v1/deployments` paid 8,000 tokens for a user who meant 1,000, and paid a mistyped address after "Nothing was sent".

**Cause.** The command signs first, and has four paths that then dry-run. Neither library took the signatures off.

**Fix.** Each library's one `dryRun` sends the intent and the program alone, so no caller can forget. It costs nothing.
