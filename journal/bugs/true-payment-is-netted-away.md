# A true payment vanished from the items beside a rehoming the other way

- Ids: `true-payment-still-vanishes`
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest.soDoesOneThatWasRehomedToItsOwnHome`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`RandomPaymentsTest`](../../ledger/state/src/test/java/tollgate/state/RandomPaymentsTest.java)

**Seen.** A flat's bond was rehomed to the next tenant, whose offer of 1,000 then went from a row to the last. That balance gained 1,000 with only a `release`, and neither had a `payment` or a `rehome`. A stack that had been through `rehome(pay, caller())` did the same. Balances were right.

**Cause.** Only a stack that was as it was drawn escaped [the netting](own-money-as-a-payment.md). Storing or rehoming it lost that mark, and it was then netted against another stack's rehoming.

**Fix.** Keeping the mark in these two cases would still have lost it in a join. Under rules 7 [each stack knows its coins' origins](../origins-of-money.md), and nothing is netted. That also mends two more cases: a service's join of several givers that went home, and any plain stack that was rehomed to its payee, were no payments.

**Cost.** As [for the opposite error](own-money-is-a-payment-by-a-decoy.md).
