# An archive that was away for seconds at a change of committee lost those cuts for good

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`QuickChangesTest.anArchiveThatIsAwayForSecondsMissesNoCut`](../../tools/sim/src/test/java/tollgate/sim/stories/QuickChangesTest.java)

**How it showed.** A follower archive that was down for 12 s came back whole. Down for 10 s across a change, it lacked 310 cuts, which no one had any more. It got their receipts, but not their deployments. No release had followers.

**Cause.** Validators fed cuts from the present epoch's files alone, and deleted the last epoch's as soon as they had saved its state.

**Fix.** Only the votes are deleted then. An ended epoch's cuts stay for two snapshot intervals, through restarts and further changes, and `PastCuts` reads them.
