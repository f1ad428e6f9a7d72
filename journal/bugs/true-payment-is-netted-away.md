# A true payment vanishes from the items beside a rehoming the other way

- Ids: `true-payment-still-vanishes`
- Status: open
- Found by: a model tester
- Test: [`ItemsTest.soDoesOneThatWasRehomedToItsOwnHome`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)
- Exposed: the books of both parties, if one call rehomes the payee's money to the payer, and then pays with a stack that was stored or rehomed
- Meanwhile: in a contract, `deposit` before you `rehome` the other way

**Seen.** A flat's bond was rehomed to the next tenant, whose offer of 1,000 then went from a row to the last. That balance gained 1,000 with only a `release`, and neither had a `payment` or a `rehome`. A stack that had been through `rehome(pay, caller())` did the same. Balances were right.

**Cause.** Only a stack that is as it was drawn escapes [the netting](own-money-as-a-payment.md). Storing or rehoming it loses that mark, and it is then netted against another stack's rehoming.

**Fix.** None yet. Keeping the mark in these two cases would still lose it in a join. Each stack should know whose money it was when the receipt began, [as the opposite error also needs](own-money-is-a-payment-by-a-decoy.md).
