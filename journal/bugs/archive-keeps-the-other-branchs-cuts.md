# An archive that sees a fork keeps the other branch's cuts

- Ids: `archive-keeps-the-other-branchs-cuts`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`ForkTest.anArchiveKeepsNoCutOfAnotherBranch`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java)

**Seen.** An archive on the branch that operators chose showed no gap after the runbook's steps, and yet could not be replayed.

**Cause.** The feed logged a page before it checked that the page follows its own last cut. The log takes each height once, so it later passed over the true cuts.

**Fix.** A page is logged only once all of it is known to follow.

**Left.** A page that fills an old gap is checked against the committee alone, so in a fork it may be of the other branch.
