# Sound programs that 0.4.0 proved were refused with advice that did not fit them

- Ids: `break-prover3/sound-programs-refused`
- Status: fixed
- Found by: a model tester
- Test: [`AdviceTest.aFeeHelperRehomesWhatItAnswersWith`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java), [`AdviceTest.anUpgradeRehomesAPartysTopUp`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java), [`AdviceTest.aParameterLimitsAListBesideALiteral`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java), [`AdviceTest.twoDebitsStandInOneBlock`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java)

**How it showed.** A fee helper that answers with a pool's rest, an upgrade that tops up a party's stack, a list that a parameter limits, and a `let` of one debit before another. The third was told to add a test that it seemed to have.

**Fix.** They stay refused, since the libraries run no check of arguments, and two looser rules for pools had lost money. Each refusal now names the edit, and the tests make it and run the result. The changelog has the steps.
