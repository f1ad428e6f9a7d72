# Payments that wait for funds are queued after their window, and run

- Ids: `delayed-payments-run-after-their-window`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`WaitingTest.whatWaitsForFundsExpiresThoughACutHasNoTimeToRefuseItAll`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** Over 2,048 waited for funds as their window closed. The rest were not refused, but queued, and ran up to 57 s late.

**Cause.** A cut leaves the refusals that it has no time for to the queue. Giving a delayed deployment its first receipt did not test its window.

**Fix.** It does. Such a one stays among the delayed, which come first, until a cut has time to refuse it.
