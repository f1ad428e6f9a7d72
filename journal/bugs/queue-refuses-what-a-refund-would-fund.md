# A call that needs what a queued call will pay it is refused

- Ids: none
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`EarmarksTest.andForWhatAnothersQueuedCallPaysIt`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.anOverdrawnCallHoldsNothingUpAndIsRefusedOnceAllBeforeItHaveRun`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.anOverdrawnCallThatIsFundedLaterTakesALaterTime`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A final call that pays a purse waits behind a flood. A later call that needs that money is refused as overdrawn. With no queue it runs. So a stranger can keep out an outbid bidder who is to bid again with the refund.

If both have one payer, the later [waits](queue-refuses-a-bid-that-its-withdrawal-funds.md), unless a limited key signed it. But it loses its time, and so may miss a close.

**Cause.** No one knows what a queued call will pay, and a place needs funds that can be earmarked.

**Fix (rules 9).** No deployment is refused for funds while anything that was final before it has a place. It waits with none. That replaces the special case of one payer, and covers limited keys within their allowances. The wait is bounded, since later calls do not prolong it.

**It still takes a later time,** as [the design](../waiting-keeps-its-place.md#funds) explains. No rule can keep it.

**Cost.** Under a queue, an overdraft gets a first receipt and a later refusal. It takes one of its payer's 256 places at the doors until then. If it is funded meanwhile it runs, at the later time. A test that demanded a refusal there now demands that time.
