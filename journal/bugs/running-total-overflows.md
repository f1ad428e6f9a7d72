# A running total that gained a time or a pot's count on each call overflowed, and locked the pot

- Ids: `break-prover3/sums-of-products`
- Status: fixed
- Found by: a model tester, as a lead, and then `tollgate run`
- Test: [`TotalsTest.noTotalLocksItsPot`](../../calculus/machine/src/test/java/tollgate/machine/TotalsTest.java), [`LocksTest.aRunningTotalAddsOnlyWhatIsNewOrIsTested`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

**How it showed.** With `total + now() * rate` and a rate of a million, the program proved and deployed. The sixth call and every later one faulted with `overflow`.

**Cause.** [`deploy`'s ranges](time-overflows-a-product.md) checked products and not sums, and took a running total to stay within the supply or the time.

**Fix.** Sums are checked too, in exact arithmetic. Terms that feed one another get one range: where their values start, plus all that their steps come to. A step counts 2³² times unless it is shown to be new.
That is derived from how often a value can be used: a message is taken once, so a field that is not sent again is new, and so is a stack that came from outside or never comes round again. A test counts wherever it stands on a value's way.

**Wrong guesses.** Counting every step 2³² times refuses each total of payments. Refusing a sum wherever tokens are in hand refuses a subscription's `until + year`, so a call that only pays in is spared.
A first version refused a bank's `mine - count(due)`, since a `split`'s `else` reuses the part's variable for the whole.

**Cost.** An untested step of over 2³¹ that is not shown to be new is refused, though a program may never get that many calls. Of about 500 sources from the examples, tests and finds, only finds are newly refused. `deploy` asks for the supply only if the largest would overflow. A generated program of 60 contracts whose 300 sums all feed one another took 43 s to prove and check, where it took 10 s.

**What remains.** [Tokens that go round](turnover-overflows.md) can take a total past the supply.
