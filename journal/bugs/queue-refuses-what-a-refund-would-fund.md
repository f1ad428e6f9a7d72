# A call that needs what a queued call will pay it is refused, or takes a later time

- Ids: none
- Status: open
- Found by: a model tester, on rules 9 before their release
- Test: [`EarmarksTest.andForWhatAnothersQueuedCallPaysIt`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) is expected to fail
- Meanwhile: near a deadline, bid from what the purse holds already

**Seen.** A final call that pays a purse waits behind a flood. A later call that needs that money is refused as overdrawn. With no queue it runs. So a stranger can keep out an outbid bidder who is to bid again with the refund.

If both have one payer, the later [waits](queue-refuses-a-bid-that-its-withdrawal-funds.md), unless a limited key signed it. But it loses its time, and so may miss a close.

**Cause.** No one knows what a queued call will pay, and a place needs funds that can be earmarked.

**To try.** Give it a place, and at its turn count only what it had at first and what earlier calls have paid it since. Such calls are free if they fail, so this needs [a bound on those](free-calls-hold-any-service.md) first.
