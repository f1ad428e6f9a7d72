# In TypeScript an outside key could not pay or sponsor a file

- Ids: `outside-key-cannot-sponsor-or-pay-a-file`
- Status: fixed
- Found by: a model tester
- Test: [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

The errors advised `fundedBy` and `sponsoredBy`, which stored a promise as the signature.

**Cause.** Only `signedWith` was asynchronous.

**Fix.** `fundedWith` and `sponsoredWith` make the same checks as their twins, and those refuse an answer that is not bytes.
