# `call` signs for whichever asset the method wants

- Ids: `commands/K27-call-draws-any-asset`, K27
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.noAssetIsDrawnUnlessItIsNamed`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts)

**Steps.** A kiosk is deployed with a bank's dollars as its money. A buyer who thinks in tokens runs `call … buy --arg pay=5000`.

**Expected.** A refusal, until the buyer names the asset with `pay.asset`.

**Seen.** 5,000 dollars are paid. The asset is named on standard error as the call is sent, with no chance to stop it.

**Cause** in 0.6.0 (read). tools/cli/src/main/java/tollgate/cli/user/CallCommand.java:68-70 fills in the service's choice.

**Fix.** Only the token is a default, in the command and in both libraries. `call` refuses any other as `unnamed-asset`, and prints the option to add.

**Cost.** Every call that pays in an asset must name it. That includes the scripts of four other finds, which make the very call that this one forbids.

**Those scripts.** `full-ledger-aborts-a-call-that-adds-nothing` and `K9-foreign-home-voids-an-auction` give no answer. The control of `K9-freeze-runs-out-a-loan` takes the refusal for a failed repayment, and reports its bug.
We ran copies that only add `--arg NAME.asset=...`. The first two pass, with their controls, and so does that control.
