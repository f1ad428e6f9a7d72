# The door admitted wide formulas that every cut drops

- Ids: none
- Status: fixed
- Found by: a model tester, before rules 7 were released
- Test: [`AdmittedTest.aWideFormulaThatACutWouldDropIsNotShipped`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java)

**Seen.** Under rules 6, a draw of `a * b / c` whose product passes 64 bits was admitted, and got no receipt. So every validator carried it, and its payer paid nothing. No flood was tried.

**Cause.** Only the cut asked whether [its window opens after the switch to rules 7](invalid-payment-runs-after-the-switch.md).

**Fix.** The cut, the door and the dry run all ask `WideFormulas.bar`. The last two answer `later-rules`, which the door counts against the sender's connection.

**Cost.** Under rules 7, the door reads one record for each batch.
