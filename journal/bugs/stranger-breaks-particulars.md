# One token from a stranger broke TypeScript's `particulars` for a whole page

- Ids: `stranger-breaks-particulars`
- Status: fixed
- Found by: a model tester
- Test: [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts)

**Seen.** The stranger's intent had an unused seat with the serial 2^60. `particulars` threw `false-answer` whenever that receipt was among those asked for.

**Cause.** Validators take 63 bits, and the client threw past 2^53. It then blamed the validator for bytes that hashed to the id.

**Fix.** Serials and versions are read rounded past 2^53, where no true one lies, and such a number cannot be encoded again. A `bigint` would have broken every program that reads one. Bytes that hash to their id never fail the answer: an unreadable program costs only its names, and an unreadable intent is left out.
