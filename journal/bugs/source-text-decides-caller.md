# A URL in the source makes an escrow pay a stranger

- Ids: `programs/url-in-source-pays-stranger`, N9
- Status: fixed
- Found by: a model tester
- Test: [`SourceTest.aUrlInTheSourceChangesNothing`](../../calculus/machine/src/test/java/tollgate/machine/SourceTest.java), [`RightPartyTest.noProgramStartsWhoseMeaningRestsOnItsSource`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** `deposit(pay, opener)` paid whoever called `release`.

**Cause.** To mend joins that 0.3.0 built, the machine scans the unchecked source of any join whose published name is not first. It took `//` in a URI for a comment.

**Fix.** The prover puts the published name first in such a join, so no rules read its source. Under rules 5 a deployment faults at once, and takes everything back, if its source would give any answer that its bytes alone do not. `deploy` refuses a built program with such a join.

**Cost.** Some programs that 0.3.0 or 0.4.0 built must be built again before they are deployed again. The scan stays as it is for those that run, since mending it would change them.
