# TypeScript ends a resubmission as `pruned` after one passing fault of the archive

- Ids: `edges/resubmission-says-pruned-of-busy-archive`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts)

**Steps.** Make a payment. Three validators prune its receipt, and the fourth is an archive. Submit the same payment again, to learn its fate. A proxy gives the archive's first answer one fault: `busy`, `not-ready` or a reset. libfaketime stands in for two hours.

**Expected.** The client asks the archive again, and gets the receipt.

**Seen.** `unknown` with the problem `pruned`, at once. That tells the user to find an archive, though the network's own is up and has the receipt. It does not invite a second payment.

**Cause** in 0.6.0 (read, and it fits). `clients/typescript/src/testimony.ts:50` counts any error as having heard a validator. So `isSweepOver` (line 31) holds, and `client.ts:195` ends the submission.

**Fix.** Only a word on the fate, or a lie, counts as having heard a validator.

**Cost.** With one down, `pruned` takes all of the client's patience, as in Java.
