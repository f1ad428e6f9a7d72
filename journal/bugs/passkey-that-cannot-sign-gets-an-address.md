# A passkey whose signatures validators refuse got an address

- Ids: `passkey-that-cannot-sign-gets-an-address`
- Status: fixed
- Found by: a model tester
- Test: [`passkey.test.ts`](../../clients/typescript/test/passkey.test.ts)

A provider that sorts its client data, or does not verify the user, gave an address whose money was stuck.

**Cause.** Neither `create` nor `signIn` applied the validators' rule.

**Fix.** Both return only after a signature has passed that rule, and an error says which check failed. That costs one more prompt when a passkey is made. The client data of the creation alone would not do, since it is not what later signatures carry.
