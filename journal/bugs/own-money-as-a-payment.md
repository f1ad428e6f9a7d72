# A contract shows a purse its own money as a payment

- Ids: `commands/K11-own-money-shows-as-a-payment`, K11
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest.norByWayOfOtherHomes`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)

**Seen.** An exchange passed 5,000 to a method that ran `deposit(rehome(pay, customer), caller())`. Its statement had a payment of 5,000 from the customer.
The manual's advice, to distrust only receipts that one has signed, was too weak: a stranger's call did the same with money that the contract held for the exchange.

**Cause.** Both engines took a stack's last home for the payer.

**Fix.** Under rules 7 `OwnMoney` nets all of a receipt's rehoming, after both engines. What a purse that gained by it pays to one that lost by it is a rehoming undone.
A first home on each stack was not built: each engine would need its own, and joined stacks have many. Following each path of rehomings is not linear.

**Cost.** One more pass over a receipt's legs. The format is the same. Money that was rehomed in an earlier receipt is its new home's, so paying it back is a payment.

**What failed.** The first fix went by net gains, in any order. A model tester hid the last home's gain by rehoming a float onwards, and lost a true payment beside a rehoming the other way. Gains and losses now count apart, only those before a payment count, and a stack that was never rehomed is not in doubt (`norBesideAFloatThatLeavesTheLastHomeNoGain`, `aTruePaymentStandsBesideARehomingTheOtherWay`). Held money that a service pays after such a rehoming is still netted, since its stored stacks have no history.

The second fix failed too, both [by a decoy](own-money-is-a-payment-by-a-decoy.md) and [for a true payment](true-payment-is-netted-away.md). Those are open.
