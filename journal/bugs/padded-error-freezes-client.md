# One validator freezes either client again and again, with a padded `busy`

- Ids: `clients/padded-error-freezes-client`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`bounds.test.ts`](../../clients/typescript/test/bounds.test.ts), [`OneValidatorsWordTest`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java)

**Steps.** A proxy in front of validator 0 answers each batch with the error `busy`. The JSON has one more field, a list of 10 million `{}`, which is 30 MB. A backend tries to make five payments a second for 15 s.

**Expected.** The payments go to another validator, and the process goes on.

**Seen.** The whole Node.js process stands still for up to 8 s at each payment, and makes 3 in place of about 70. Java's only loop, with a heap of 2 GB, stands still for 12 of the 15 s. The liar is never avoided, so this does not end.

**Cause** in 0.6.0 (read, and it fits). An error's body may have 32 MiB, and is parsed whole: `clients/typescript/src/peer.ts:184`, and `ApiException.java:68`, which `Shipment.java:93` calls on the loop. `busy` is no fault of the validator's, so it keeps its place.

**Fix.** An error's body may have 256 KiB in both clients. Any other JSON may have about a million values, which TypeScript counts before it parses. A validator that sends more is avoided.

**Cost.** One more pass over each JSON answer in TypeScript. Padding below the limit is still parsed.
