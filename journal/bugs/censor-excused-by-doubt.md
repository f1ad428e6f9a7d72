# A leader can censor and not be deposed, by raising doubt about the last cut

- Ids: none
- Status: fixed
- Found by: a model that did not write the code, by reading
- Test: [`UnrunTest.doubtAboutTheLastCutExcusesNoCensor`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java), [`FalseChangesTest`](../../tools/sim/src/test/java/tollgate/sim/stories/FalseChangesTest.java)

**Cause.** It adds a junk block that looks like an epoch's end to each cut. `Unrun` is then in doubt, `Lanes` excuses the leader, and the clocks for skips and objections start again. Such junk from any lane also emptied an honest leader's next cuts.

**Fix.** Only queued bytes and an epoch that has ended excuse a leader. That is fair because an honest leader no longer raises false doubt: it proposes a change of committee only once it has found it true, and valid under the present rules.

**Rejected.** Remembering false verdicts past finality. Voters that trail have none to remember, and a true change that is too early for the rules raises the same doubt.

**What failed.** The first test passed without the fix: its victim ran each cut at once, so no tick fell in the doubt.

**Beside 0.7.0.** Its voters lack the rules of `Unrun`. They hold once over a third are honest and upgraded, as `UnrunTest.overAThirdWhoKeepTheRulesAreEnough` shows.
