# `deploy` refused a total that fell by exactly what was paid out

- Ids: none
- Status: fixed
- Found by: a model tester, in a fix that no release has
- Test: [`LocksTest.anAmountThatIsWrittenTwiceIsStillWhatWasPaidOut`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

**Seen.** `split pot at part * 100`, with `n - part * 100`, was refused as an overflow. Release 0.6.0 takes it.

**Cause.** [The check of totals](turnover-overflows.md) knew a split's amount only by its place in the source.

**Fix.** The same term of the same variables is the same amount.
