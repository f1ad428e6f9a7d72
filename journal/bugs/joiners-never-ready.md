# With pruned history and one member down, new validators never become ready

- Ids: `operator/joiners-never-ready`
- Status: fixed
- Found by: a model tester
- Test: [`DenialsTest`](../../network/validator/src/test/java/tollgate/validator/history/DenialsTest.java)

**How it showed.** Two validators joined four, of which one was dead. Both stayed `filling` while it was away.

**Cause.** A gap was given up only once a quorum had pruned it. One that is filling has pruned nothing, so each joiner waited for the other.

**Fix.** It is enough that a quorum lacks the height, and that more have pruned it than can lie. One honest validator's pruning shows that the hour is over. An archive still waits for everyone.
