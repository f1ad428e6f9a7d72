# `secp256k1Verify` accepts forged signatures

- Ids: `contracts/secp256k1-does-not-hash`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "secp256k1Verify takes a hash that the code works out"

**Seen.** Used as the manual showed, it turned down the issuer's voucher, and paid 5,000 for one made from the public key.

**Cause.** It takes a hash, and anyone can make a hash and a signature that fit a key.

**Fix.** In a service, the hash must be worked out in the same method, or fixed by the deployment. Hashing inside the function was rejected, since programs that pass a hash would then silently fail every signature. Plain Rholang's is the standard one, and its page now says what it takes.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
