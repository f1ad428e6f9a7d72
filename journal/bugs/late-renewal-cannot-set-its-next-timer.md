# A late timer renewed its service, but could not set itself again

- Ids: `late-renewal-cannot-set-its-next-timer`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceEndTest.aLateTimerThatRenewsItsServiceSetsItselfAgain`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** After a pause across its end, a lease paid and moved the end. Its next timer took the `else`, with fuel left, and the lease ended a period later.

**Cause.** No stack paid for a timer once the stored end had passed.

**Fix.** Under rules 7 one does if the transaction has moved the end on, or was due before the end and sets a time after it, so the order of the two lines does not matter. Past the latest end none does, or a timer could hold that off.

**Cost.** A late timer that does not renew skips its `else`, as it would have on time.

**What failed.** Asking for a time after the end [dropped the periods before it](pause-across-the-end-drops-due-periods.md), so that condition has gone.
