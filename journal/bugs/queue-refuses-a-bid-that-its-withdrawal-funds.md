# A flood gets a bid refused that its own queued withdrawal funds

- Ids: `queue-refuses-a-bid-that-its-withdrawal-funds`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`EarmarksTest.aCallWaitsForWhatItsPayersQueuedCallBringsIn`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A bidder withdrew 600, and once that was final bid 900 of her 1,000. A stranger's flood had queued the withdrawal, so the bid was refused as `short-of-funds`.

**Cause.** Since [earmarks](payments-pass-queued-calls.md), an overdrawn call was refused in the cut that brought it.

**Fix.** While its payer has a call with a place, it waits with none. It takes a place once it is covered, and is refused if it is still short when those calls have run.

**Rejected.** With a place and its old time, its sender could decide later whether to fund it.

**Left.** [It takes a later time, and another's refund does not count.](queue-refuses-what-a-refund-would-fund.md)
