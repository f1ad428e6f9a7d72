# A validator that had crashed at a handover fed a false page

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`QuickChangesTest.aSourceThatCrashedJustBeforeItsMoveFeedsNoFalsePage`](../../tools/sim/src/test/java/tollgate/sim/stories/QuickChangesTest.java)

**How it showed.** All were killed as an epoch ended. A follower then logged that an honest source had sent a false page, and shunned it.

**Cause.** The source's history had the last checkpoint, which names the cut together with the next committee. It had yet to replay to there, so it sent the cut without the handover that explains the name.

**Fix.** Above what it has run, a source that knows of no handover feeds only a cut that its checkpoint names.
