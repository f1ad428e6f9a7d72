# Beside a payment between others, a contract still showed a purse its own money as a payment

- Ids: `own-money-is-a-payment-by-a-decoy`
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest.aPaymentBetweenOthersMakesNoPaymentOfOwnMoney`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`RandomPaymentsTest`](../../ledger/state/src/test/java/tollgate/state/RandomPaymentsTest.java)

**Seen.** A method rehomed its caller's 5,000 to A. It rehomed B's float to the caller and back, paid B 5,000 of A's float, and deposited the caller's stack with the caller. Each call showed the caller a `payment` of 5,000, though A and B together lost nothing. Balances were right.

**Cause.** [`OwnMoney`](own-money-as-a-payment.md) matched sums by party, and not by stack. It took A's true payment for B's own money, which used up A's gain.

**Fix.** Two ways of netting sums had failed, and [true payments suffered too](true-payment-is-netted-away.md). Under rules 7 [each stack knows its coins' origins](../origins-of-money.md), in both engines, and `OwnMoney` is gone. A contract can still [swap the caller's coins for another's](money-taken-and-paid-back.md), and the caller's items then show the loss.

**Cost.** 48 to 60 ticks for each part of a rehomed stack.
