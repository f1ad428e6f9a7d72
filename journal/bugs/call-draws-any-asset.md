# `call` signs for whichever asset the method wants

- Ids: `commands/K27-call-draws-any-asset`, K27
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** A kiosk is deployed with a bank's dollars as its money. A buyer who thinks in tokens runs `call … buy --arg pay=5000`.

**Expected.** A refusal, until the buyer names the asset with `pay.asset`.

**Seen.** 5,000 dollars are paid. The asset is named on standard error as the call is sent, with no chance to stop it.

**Cause** in 0.6.0 (read). tools/cli/src/main/java/tollgate/cli/user/CallCommand.java:68-70 fills in the service's choice.
