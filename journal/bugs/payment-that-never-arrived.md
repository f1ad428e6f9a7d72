# A receipt showed a payment that never reached its payee

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`ReceiptTextTest`](../../tools/cli/src/test/java/tollgate/cli/ReceiptTextTest.java)

**Seen.** A stranger with 1,000 coins paid a purse one of them. That purse's statement, its items in the feed and the certified receipt all showed a payment of 4,996 to it, and another of 4,995 back. Books that enter each incoming payment would have been robbed.

**Cause.** A change of home counts as a payment, and any program can make any purse a home and take the stack away again.

**The first fix** showed a purse that a receipt did not debit no more payments than its balance gained. That left two ways in:

- The stranger frees 40 of the victim's own from a contract, and in the same call makes it the home of 40 that the contract keeps. The victim saw a payment of 40. So even the advice to credit by the net change was unsafe.
- In a call that draws on the victim, a contract makes it the home of any sum, and keeps that. The victim saw a payment and a hold.

**Fix.** Sums cannot tell these apart, so the machines say which happened. A `payment` is noted only as a balance is credited, and a change of home is a `rehome`. The cap is gone from both clients.
A service's stack remembers, until its call ends, who gave all of it. So what a method returns still reaches its caller as a `payment`.

**By design.** A program can choose a payment's counterparty, by passing the money through that home. That makes a real gift in another's name.
