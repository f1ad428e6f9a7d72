# Beside a payment between others, a contract still shows a purse its own money as a payment

- Ids: `own-money-is-a-payment-by-a-decoy`
- Status: open
- Found by: a model tester
- Test: [`ItemsTest.aPaymentBetweenOthersMakesNoPaymentOfOwnMoney`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)
- Exposed: whoever credits deposits by `payment` items, and gives a hostile contract money from the same purse
- Meanwhile: give no contract money from a purse by which you credit deposits

**Seen.** A method rehomed its caller's 5,000 to A. It rehomed B's float to the caller and back, paid B 5,000 of A's float, and deposited the caller's stack with the caller. Each call showed the caller a `payment` of 5,000, though A and B together lost nothing. Balances were right.

**Cause.** [`OwnMoney`](own-money-as-a-payment.md) matches sums by party, and not by stack. It takes A's true payment for B's own money, which uses up A's gain.

**Fix.** None yet. Two ways of netting sums have failed, and [true payments suffer too](true-payment-is-netted-away.md). Each stack in hand should know whose money it was when the receipt began, in both engines, so that a payment is judged by its own stack and `OwnMoney` can go. A joined stack then has many such parts, so joins need a bound or a price for them. That takes new rules.
