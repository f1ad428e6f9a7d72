# A later payment can pass a queued call that needs the same money

- Ids: none
- Status: open
- Found by: a model developer, while [ordering the queue](../waiting-keeps-its-place.md)
- Test: [`WaitingTest.aBidderCannotCallAQueuedBidOffByEmptyingItsPurse`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) is expected to fail
- Meanwhile: publish what bidders must not know only once the close has run, or from a service that the contract imports

**Seen.** A bid was final and queued. Its sender then emptied its purse, and the bid was refused. With no queue the bid runs, and the payment is refused. So a sender who waits in a long line can decide later whether its call counts.

**Cause.** Funds are checked at a call's turn, and payments stand in no line, so that a flood on one service cannot stop them. By reading, a queued freeze of an asset can be passed in the same way, and a queued plain call can read a service's later state through a view.

**To try.** Debit the demand when a call is queued, in its first receipt. No attempt has been made yet.
