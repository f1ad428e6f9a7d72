# TypeScript refuses bytes from another realm

- Ids: `bytes-of-another-realm-refused`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: [`shapes.test.ts`](../../clients/typescript/test/shapes.test.ts)

**Seen.** Under Vitest with jsdom, valid bytes were refused.

**Cause.** Six files used `instanceof`.

**Fix.** They use the hash library's test.
