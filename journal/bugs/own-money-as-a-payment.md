# A contract shows a purse its own money as a payment

- Ids: `commands/K11-own-money-shows-as-a-payment`, K11
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest.norByWayOfOtherHomes`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)

**Seen.** An exchange passed 5,000 to a method that ran `deposit(rehome(pay, customer), caller())`. Its statement had a payment of 5,000 from the customer.
The manual's advice, to distrust only receipts that one has signed, was too weak: a stranger's call did the same with money that the contract held for the exchange.

**Cause.** Both engines took a stack's last home for the payer.

**Fix.** Under rules 7 [each stack knows its coins' origins](../origins-of-money.md).

**Cost.** The format is the same. Money that was rehomed in an earlier receipt is its new home's, so paying it back is a payment.

**What failed.** The first fix, `OwnMoney`, netted a receipt's rehomings after both engines. It went by net gains, in any order. A model tester hid the last home's gain by rehoming a float onwards, and lost a true payment beside a rehoming the other way. The second counted gains and losses apart, only those before a payment, and trusted a stack that was never rehomed (`norBesideAFloatThatLeavesTheLastHomeNoGain`, `aTruePaymentStandsBesideARehomingTheOtherWay`).

The second fix failed too, both [by a decoy](own-money-is-a-payment-by-a-decoy.md) and [for a true payment](true-payment-is-netted-away.md).
