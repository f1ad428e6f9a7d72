# A party whose purse was forgotten silently became the caller

- Ids: none
- Status: fixed
- Found by: a model tester, in [ten contracts](../ten-contracts.md)
- Test: [`DraftTest`](../../tools/cli/src/test/java/tollgate/cli/user/DraftTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts), [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java)

**Seen.** A hedge declares `purse carrier` and `purse bank`. Deployed with both keys but no `--purse bank=`, it took both margins from the carrier and none from the bank, with no warning. The carrier had a hedge against itself.

**Cause.** Every purse that is left out is the caller's, however many there are.

**Fix.** In a service or a block, two declared purses may be one only if both are given. The payer does not count. The command, both clients and scenarios refuse anything else before signing.
Plain programs, and one purse that was meant for a co-signer, [came later](forgotten-purse-draws-on-the-caller.md).

**Cost.** Whoever means one purse for both parties must give it for each.
