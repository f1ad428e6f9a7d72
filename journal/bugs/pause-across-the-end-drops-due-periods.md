# A pause across its end stopped a lease that had a period left to renew in

- Ids: `pause-across-the-end-drops-due-periods`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceEndTest.aPauseAcrossTheEndDropsNoPeriod`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** A timer paid every 2 s, and moved the end when under 2 s were left. All validators paused for 5 s across the end. The late timer took its `else`, with fuel left, and the landlord got 1,500 of 5,000.

**Cause.** [The earlier fix](late-renewal-cannot-set-its-next-timer.md) let a late timer set one for after the end, but none for before it.

**Fix.** That condition is gone: under rules 7 a timer that was due before the end may set any. One for a time before its setter's is filed at the end, and so sets no further one. The declared latest end is [another matter](pause-across-the-latest-end-drops-periods.md).

**Cost.** `on end` waits until late timers have caught up, or their fuel is gone. From the latest end on they set no more.
