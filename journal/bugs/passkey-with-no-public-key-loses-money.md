# A passkey with no public key got an address that no one could spend

- Ids: `passkey-with-no-public-key-loses-money`
- Status: fixed
- Found by: a model tester
- Test: [`passkey.test.ts`](../../clients/typescript/test/passkey.test.ts)

If a provider's `getPublicKey()` gave `null`, every such user got one address, and what was paid there was lost.

**Cause.** The constructor hashed any bytes, none included.

**Fix.** The constructor takes only a point of P-256. `create` believes the provider's key only if a test signature fits it, and otherwise recovers the key from two signatures, as `signIn` does.
