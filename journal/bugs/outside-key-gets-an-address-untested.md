# The libraries gave an outside key its address before it had signed anything

- Ids: none
- Status: fixed
- Found by: a model developer, looking for the kind of [another bug](passkey-that-cannot-sign-gets-an-address.md)
- Test: [`CredentialTest`](../../foundation/crypto/src/test/java/tollgate/crypto/CredentialTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

**Seen.** `p256Signer` and `OutsideKey` took any public key. If the service signed with another key, or could not sign, whatever was paid to the address was lost. The command asked for a signature first.

**Fix.** Java's `OutsideKey.publicKey` takes the function that signs, and the command uses that too. `p256Signer` asks for the same signature, and is awaited.

**A bug of that fix,** which a model tester found (`p256-signer-ends-the-process`). A program that did not await held no promise of the test, so one failed request to its key service ended it with an unhandled rejection. That promise is now marked as handled. `sign` checks each signature until one has passed, so a service that comes back works, and a wrong key is reported there and by `publicKey` ([`outside-key.test.ts`](../../clients/typescript/test/outside-key.test.ts)).

**Limits.** JavaScript cannot wait without `await`. A program of 0.8.0 that uses the result at once still has the address until a signature has failed the check, and so for good if its service never signs. To hold the address back would stop every such program, though its key is sound.
