# With `--purse` forgotten, the first signer puts up the co-signer's bond

- Ids: `contracts/K8-forgotten-purse-draws-on-the-caller`, K8
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`SponsoringTest.aPurseThatMayHaveBeenForgottenIsNotTheCallers`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts)

**Steps.** A bond has one `purse carrier`, and draws 5,000 from it. A broker deploys it with `--key broker --key carrier`, and no `--purse`. The bond is forfeited.

**Expected.** A refusal, since the second signer has no part in the deployment and a purse was left out.

**Seen.** It runs. The broker loses the 5,000, and the carrier nothing.

**Cause** in 0.6.0 (read). clients/java/src/main/java/tollgate/client/PurseNames.java:51 objects only when two declared purses would be one, and never for a plain program.

**Fix.** The command and both libraries refuse a declared purse that is left out while another signer owns none. The rule that two parties are one purse only if both are given now holds for plain programs too.

**Cost.** Such a call must name the purse, even if it is the caller's. With one signer and one purse there is no sign of a slip, and the default stands.

**The first fix fell short.** A model tester named only a joint payer, and the first signer's own purse gave the money. A purse that is shared with the first signer no longer counts as another's.
