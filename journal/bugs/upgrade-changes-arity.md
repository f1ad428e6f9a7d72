# An upgrade with one more field silenced its contract

- Ids: `inputs/upgrade-changes-arity`
- Status: fixed
- Found by: a model tester
- Test: [`HandoversTest.anUpgradeThatWouldLeaveCallsUnansweredIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/HandoversTest.java)

**How it showed.** The upgrade was accepted. Later calls were `executed`, did nothing, and left their tokens held.

**Cause.** A name takes messages of any length, so the first version forwarded calls that nothing matched. Of 15 upgrades tried on 0.5.0, six more did the same: with more or fewer names after `keeps`, those in another order, state taken or peeked at with another length, and an answer with two fields.
Three that gave the state other sorts made every call fault.

**Fix.** All are refused as `upgrade-mismatch`, in a source or a built program. The import's type gives the lengths of calls, answers and the handover, and the first version's program gives the state.

**Rejected.** A test in the machine. An upgrade is ordinary code, which the machine would have to guess at, and only the publisher can send one, who may as well send an empty body.
