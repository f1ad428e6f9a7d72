# With one of four down, one restart at a handover stalled the network until `resume`

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RestoredDisksTest.oneRestartAtAHandoverWithAMemberDownNeedsNoOperator`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** A validator was killed before it had signed an epoch's last checkpoint. After its restart all three moved on, and it waited for the fourth. So does 0.6.0.

**Cause.** After a slow handover the other two vote, but are not ready until a cut is final, which needs the third. So they could not bear it out.

**Fix.** A process that was ready in the epoch before answers as ready once it votes. It has forgotten nothing, which is all that the answer is used for. That takes two members who stay, so [a replacement needed more](one-restart-at-a-replacement-needs-resume.md).

**Cost.** None.
