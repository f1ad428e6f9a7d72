# A third of the validators' keys could forge the receipt that clients took by default

- Ids: N11, N12
- Status: fixed
- Found by: a model reviewer, by reading
- Test: [`OneValidatorsWordTest.theFullFormIsTheDefault`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts)

A short receipt's result has 102 signatures of 300, and the promise is over two-thirds. So a bug that split the validators could give two answers, and 102 keys of any old epoch could deceive `verify`.

**Fix.** Both libraries, the command and `load` take the full form unless asked. `verify` takes a short receipt only with `--receipts short`, and TypeScript's `verifyReceipt` only with the deployment's window.

**Cost.** About 30 ms at the median and 55 ms at the p99, [as measured before](../short-receipts.md). Those who ask for the short form, and clients of 0.4.0, keep its weaker guard.
