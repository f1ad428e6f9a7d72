# An ended service keeps all later payments, if one comes in the cut in which it goes

- Ids: `ended-service-keeps-late-payments`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`AfterTheEndTest.norDoesOneInTheCutInWhichItGoes`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java)

**Seen.** Customers paid a service in every cut across its end. All that came after it stayed there.

**Cause.** [An estate was listed again](ended-service-keeps-stray-assets.md) only when its balance rose from nothing. One that was emptied and paid in the same cut never showed that.

**Fix.** Each address that a cut has collected from is looked up too.
