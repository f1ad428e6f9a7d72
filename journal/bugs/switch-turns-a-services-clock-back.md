# At the switch to rules 9, a contract's `now()` goes back

- Ids: `switch-turns-a-services-clock-back`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`WaitingTest.whatRules8QueuedIsInTimeForAnEndButShowsNoContractAnEarlierTime`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** Rules 8 queued a sale's last bids, and let its settlement pass them. After the switch the bids saw their old times, and left their tokens in a settled sale.

**Cause.** What rules 8 had queued was given its old time, though contracts had seen later ones.

**Fix.** It keeps the old time for its place, so timers and ends still wait for it. But no code sees a time before the last cut of rules 8, which is the latest that any contract can have seen. Rules 8 would have shown it a later one still.

**Rejected.** Giving it the switch's time for its place too would let the deadlines that it held pass it. Switching only with an empty queue would let anyone put the switch off.
