# `sign` did not show for whom a key signs

- Ids: `sign-hides-the-caller`
- Status: fixed
- Found by: a model tester
- Test: [`DescriptionTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/DescriptionTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

A co-owner wrote a file in which the other owner's key signed for the firm and also, as the caller, for herself. `sign` showed the same rows as for the honest file, and her signature paid out her own 90,000.

**Cause.** The rows listed keys, which before accounts were the signers. `--allow-draws` agreed to every role at once.

**Fix.** One `Description` is made from the bytes for every command, and a test flips each bit of six kinds of intent. `Consent` refuses a key that signs for more than was named, in the command and in both libraries. See [the design](../consent-names-its-account.md).
