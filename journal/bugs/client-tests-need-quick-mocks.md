# Tests of the Java client failed now and then on a busy machine

- Ids: none
- Status: fixed
- Found by: a model developer, with mock validators that lag at random for up to 2.5 s, and with the JVM paused at random
- Test: [`HistoryTest`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`SubmitTest`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java)

The client was right each time. Pauses of the whole JVM alone, of up to 2 s, failed none of 12 runs of the module. It took a single mock that lags, or one test run many times.

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `oneLiarHidesNoReceipt` | in 1 of 4 runs of the module | Two honest mocks were overdue, so the page ended where the liar's did. It was whole, but short | The class's clients wait for each validator that they ask |
| `aLiarWhoStaysBusyDoesNotHoldUpAFollowerOfAllThatIsKept`, which is expected to fail, passed | in 1 of the same 4 | The liar said nothing in the client's 1 s of patience, and was taken for down | The client hears from it first. The test of a crowded archive had the same race |
| `afterSilenceTheSameIdGoesToAnotherRegion` | 1 of about 30 | The second validator was slow too, and the third answered before it had the deployment | The second attempt must have answered, unless there was a third |
| `aValidatorThatLeavesItsWorkToCopiesIsPassedOver` | 5 of 75 | Pauses raised the wait that the client had measured, so no copy seemed to have done the work | The test sets the usual waits before each of its 20 tries |

Afterwards 12 runs of the module with lagging mocks passed, and so did 240 runs of the last test.

**Changed without a failure seen.** A stopped mock keeps its port, which a mock in another JVM could have taken. The mocks' queue of connections holds a burst of 200. The test of a region that serves nothing sets the usual wait for admission, so that a stall spends no copies.

**Still timed.** `askingAPausedValidatorForHandoversHoldsUpNoReceipt` needs one submission to take under 5 s, and a read from one mock must come within the client's 10 s.

**A weak test.** `theFirstCopyLeavesARegionThatServesNothingAndCostsNoBudget` passes, slowly, with the refund of copies taken out of the client. It did so before this change too.
