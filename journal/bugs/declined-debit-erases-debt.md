# A declined direct debit still writes the "paid" state

- Ids: `break-programs/declined-debit-erases-debt`, `break-heap/declined-debit-still-erases-debt`, `break-heap/declined-debit-drops-earlier-payment`
- Status: fixed
- Found by: a model tester, who was set on the first fixes
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A carrier was owed 70 from an allowance of 50. It got nothing, and the debt became 0. No release had this: [an earlier fix](direct-debit-state.md) brought it.

**Cause.** That fix let a private contract's send of the state run unpaid if its fields were variables or literals. It never asked whether they were what had been taken.

**Fix.** The send must be made of the contract's own fields, and every call must hand those over unchanged, but for a payment that has just come in and its payer. All else is refused. So is a block that would drop a stack other than that call's own, or lose an entry that was taken for it to pay.

**What failed.** The first repair let any field change along with a payment, and took an earlier caller's stack for the present one's. A second tester got round both.

**Cost.** More programs are refused, with advice.
