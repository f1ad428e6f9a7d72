# A later payment can pass a queued call that needs the same money

- Ids: none
- Status: fixed
- Found by: a model developer, while [ordering the queue](../waiting-keeps-its-place.md)
- Test: [`WaitingTest.aBidderCannotCallAQueuedBidOffByEmptyingItsPurse`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java), [`EarmarksTest`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A bid was final and queued. Its sender then emptied its purse, and the bid was refused. With no queue the bid runs, and the payment is refused. So a sender who waits in a long line can decide later whether its call counts.

**Cause.** Funds are checked at a call's turn, and payments stand in no line, so that a flood on one service cannot stop them. By reading, a queued freeze of an asset can be passed in the same way, and a queued plain call can read a service's later state through a view.

**Fix.** A call that gets a place has its demand *earmarked*, in tokens, assets and allowances. A later deployment that needs the same money waits among the delayed, as it does for a running one. A call gets a place only if its purses cover it beside their other earmarks, so it cannot be armed later either.

**Rejected.** A debit in the first receipt would change what every reader of receipts adds up, and need a refund for each refusal. A line for each purse would let a flood on one service stop its callers' payments.

**Cost.** A sender whose purse cannot cover the *bounds* of all its queued calls at once loses the places of the later ones.

**Left,** all by reading. A change of keys still stops a queued call, by design. A plain call that its cut had no time to weigh has no earmark for the part of its deposit that its imports add. A call that rules 8 queued has none at all. [The freeze](payment-passes-a-queued-freeze.md) is open, and the view is in [the design's list](../waiting-keeps-its-place.md#left).
