# A caller can have a `try` skip the mark of a payment, and be paid again

- Ids: `prover/try-skips-a-mark`, `break-prover5/try-skips-retire-or-credit`
- Status: fixed
- Found by: a model, while it mended [half a call](fault-undoes-half-a-call.md)
- Test: [`MarksTest.whatATrySkipsBesideAPaymentDecidesNoPayment`](../../calculus/prover/src/test/java/tollgate/prover/MarksTest.java), [`MarksTest.norDoesWhatItTellsAnotherProgram`](../../calculus/prover/src/test/java/tollgate/prover/MarksTest.java)

**Cause.** The prover checked nothing under `try`. A caller fills the map, the `else` puts it back unmarked, and the gift stands. It was seen to prove, and not run.

**Refused in 0.5.0.** The same code is the way to keep a log that may be skipped, so the prover follows the fields in which the two branches differ, through the state and private calls. If they reach a test before a payment, its amount or its payee,
and the call pays whichever branch runs, it refuses the source or the built program as `caller-can-fault`. An entry that only one branch sends counts too. A payment is of tokens that the caller did not bring, a call to an import with tokens, or a write that decides a later payment.

**A wrong guess.** That any payment beside the `try` stands whichever branch runs. One that waits for a signal which only the `try` sends, or tests what it was told, does not.

**Marks that it missed.** A model tester was paid twice, on four validators, where the mark was `retire()`, and where the payment was a place in a set that a later call tests. Both are refused now, and so is a skipped change that decides a retirement.
So is a call to an import or an open name that only the attempt makes, if a payment is made by that program or follows its answer.

**Cost.** Any `try` is taken to be able to fault. A log that shares one map or tuple with what is tested needs a field of its own. A notice is taken for a mark if it goes to a program whose answer a payment follows, or if either of the two has imports or is not known.

**What 0.5.0 left.** A send on a name from an answer may be a mark or a reply, and the manual advises `try` for just such sends, so they are not refused. Nor is a mark that only code out of the prover's sight tests.

**Fixed, by [a blunt rule](../blunt-rules.md).** Beside a payment both branches must send alike, whoever might test the difference. `Influence` is deleted. Contracts that already run [keep the flaw](old-bytes-keep-their-flaws.md).

A model tester then had a funding slot skip the mark, by bringing too small a stack. A slot and its `else` now count as a `try`.
