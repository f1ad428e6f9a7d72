# The libraries gave an outside key its address before it had signed anything

- Ids: none
- Status: fixed
- Found by: a model developer, looking for the kind of [another bug](passkey-that-cannot-sign-gets-an-address.md)
- Test: [`CredentialTest`](../../foundation/crypto/src/test/java/tollgate/crypto/CredentialTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

**Seen.** `p256Signer` and `OutsideKey` took any public key. If the service signed with another key, or could not sign, whatever was paid to the address was lost. The command asked for a signature first.

**Fix.** Java's `OutsideKey.publicKey` takes the function that signs, and the command uses that too. `p256Signer` asks for the same signature, and is awaited.

**Limits.** JavaScript cannot wait without `await`. A program of 0.8.0 that uses the result at once still has the address during that one request, and a bad key then ends it with an unhandled rejection. To hold the address back would stop every such program, though its key is sound.
