# A caller can have a `try` skip the mark of a payment, and be paid again

- Ids: `prover/try-skips-a-mark`
- Status: open
- Found by: a model, while it mended [half a call](fault-undoes-half-a-call.md)
- Test: [`OpenBugsTest.aMarkThatACallerCanHaveSkippedIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java)
- Exposed: a contract that pays in one activation, and records that under `try` in another
- Meanwhile: pay and record in one activation, by a join, with the payment inside the `try`

**Cause.** The prover checks nothing under `try`. A caller fills the map, the `else` puts it back unmarked, and the gift stands. It was seen to prove, and not run.

**Why it is open.** The same code is the way to keep a log that may be skipped beside a payment. Telling them apart means showing that no test before a payment reads what is skipped. That was not tried.
