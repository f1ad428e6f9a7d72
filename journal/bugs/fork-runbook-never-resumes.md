# After a fork, the chosen branch cannot go on if the other reached higher views

- Ids: `operator/fork-runbook-never-resumes`
- Status: fixed
- Found by: a model tester
- Test: [`ForkTest.theBranchThatOperatorsChooseGoesOnThoughTheOtherWentFurther`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java)

**How it showed.** Only the validator on the longer branch stopped. The others skipped term after term, before and after the runbook.

**Cause.** They took its newest finalization for news, and logged it. It showed no conflict, and no one would serve its cut.

**Fix.** A stalled validator keeps asking peers for their certificates at the top of its own history, and one that has stopped still answers that. So both sides see the fork.
Stopping is noted in the vote log. When operators start that disk again, it drops the earlier certificates that do not follow from its own cuts, with the skips that it voted after them.

**Wrong guesses.** Dropping only the certificate is not enough: the skip votes are sent again, and certify a view that nothing leads to. And the other branch's certificate holds the restored validators' own signatures,
which marked their disks as lost. A disk that was ready is whole on its own branch, so stopping at a fork now marks it intact again.

**Cost.** Four small requests a second during a stall. Release 0.4.0 cannot open a vote log with that note.
