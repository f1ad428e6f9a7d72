# A payment that 0.6.0 called `invalid` ran after the switch to rules 7

- Ids: `invalid-payment-runs-after-the-switch`
- Status: fixed
- Found by: a model tester, before rules 7 were released
- Test: [`WideFormulasTest`](../../ledger/state/src/test/java/tollgate/state/WideFormulasTest.java)

**Seen.** Four validators of 0.6.0 called a draw of `a * b / c` invalid, and the payer paid anew. After the upgrade the first bytes ran too.

**Cause.** [Rules 7 let such a product pass 64 bits](draw-amount-overflows.md), for any deployment in their cuts.

**Fix.** 0.6.0 judged only windows that had opened. So the ledger keeps the time of the switch, and takes such a deployment only if its window opens later.

**Cost.** Clients open a window 10 s early, so one that is signed within 10 s of the switch never runs. [The door turns it away](door-ships-wide-formulas.md), as under rules 6.
