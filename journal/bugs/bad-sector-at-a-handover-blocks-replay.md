# Lost receipts at an epoch's end stop `replay`, though every cut is there

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`VotingArchiveTest.anEpochsLastCutIsServedThoughItsReceiptsAreLost`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java)

**Seen.** One block of an archive's receipts was zeroed at a handover. `replay` and a new archive stopped there.

**Cause.** A page is proved by its last cut's checkpoint, from history. No page crosses a handover, so none could end above the gap.

**Fix.** The handover itself proves an epoch's last page.

**Cost.** None.
