# A caller can have a `try` skip the mark of a payment, and be paid again

- Ids: `prover/try-skips-a-mark`
- Status: open
- Found by: a model, while it mended [half a call](fault-undoes-half-a-call.md)
- Test: [`OpenBugsTest.aMarkInAnotherProgramThatACallerCanHaveSkippedIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java) and [`OpenBugsTest.aRetirementThatACallerCanHaveSkippedIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java) are expected to fail. [`MarksTest.whatATrySkipsBesideAPaymentDecidesNoPayment`](../../calculus/prover/src/test/java/tollgate/prover/MarksTest.java) passes
- Exposed: running contracts that pay outside a `try`, and record that inside it. The prover refuses a new one, unless the mark is `retire()`, another program keeps it or only another version tests it, or the payment is a right that a later call cashes for a fixed amount
- Meanwhile: prove the source again. Pay and record in one activation, by a join, with the payment inside the `try`

**Cause.** The prover checked nothing under `try`. A caller fills the map, the `else` puts it back unmarked, and the gift stands. It was seen to prove, and not run.

**Refused.** The same code is the way to keep a log that may be skipped, so the prover follows the fields in which the two branches differ, through the state and private calls. If they reach a test before a payment, its amount or its payee,
and the call pays whichever branch runs, it refuses the source or the built program as `caller-can-fault`. An entry that only one branch sends counts too. A payment is of tokens that the caller did not bring, a call to an import with tokens, or a write that a later `split` gives out.

**A wrong guess.** That any payment beside the `try` stands whichever branch runs. One that waits for a signal which only the `try` sends, or tests what it was told, does not.

**Cost.** Any `try` is taken to be able to fault. A log that shares one map or tuple with what is tested needs a field of its own. Of some 1,700 sources that proved, only this bug's own is refused.

**What remains.** A call to an import under `try` may be a mark or a notice, and only that program's code tells which.
A model tester was also paid twice, on four validators, where the mark was `retire()`, and where the payment was a place in a set that a later call tests (`break-prover5/try-skips-retire-or-credit`). The prover follows only sends, and only credits that reach an amount. There was no time left to mend these.
