# A reader who takes over 32 messages before putting any back takes over some of their deposits

- Ids: `ledger/reader-pays-for-state` (its last remark)
- Status: open
- Found by: a model tester, by reading
- Test: [`HeldUpTest.aReaderWhoTakesFortyMessagesAtOnceLeavesThemTheirDepositors`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java)
- Exposed: callers of such a contract, up to the deposit that they were shown
- Meanwhile: take and put back fewer messages at a time

A run keeps the last 32 deposits that came free, and sends older ones home, so that a run which clears much holds little. What it then puts back takes its own deposit.
Nothing is lost, and the caller puts up no more than it was shown. A fix must keep any number by channel without making each cut of a long run read them all. None was tried.
