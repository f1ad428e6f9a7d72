# A bad index, key or size can fault every call before it takes the pot

- Ids: `prover/fault-bars-the-way`
- Status: fixed
- Found by: a model, by reading
- Test: [`LocksTest.anImportsAnswerMayBarTheWayToo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.soMayAnIndexAKeyOrASize`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.soMayTheTimeOrAPartysOwnEntry`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.norDoesALength`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

**Cause.** With no tokens in hand, a call that can be made again was checked only for overflows, divisors and signs. It was seen to prove, and not run.

**Refused in 0.5.0.** On the way to state with tokens, an operation on other state is now checked as it is with the tokens in hand, in a source or a built program. So is an index, or a fixed map's key, that is read under the caller's key. [The time](time-index-bars-the-way.md) has a file of its own.

**A stale guess.** To follow a value round private contracts that call each other, the prover assumed that the call brings it, and kept what it had found under that assumption when it failed. An index from the state then passed for the caller's. Those answers are now dropped.

**A fix that failed.** That alone refused the order book, for `([0] ++ prices.toList()).nth(prices.size())`. The prover now knows that this is in range, and `xs.length() - 1` where it is not negative.

**Cost.** A stored text with no limit may no longer be put in a tuple on that way, though that tuple may be smaller than the one it came in. A model tester met that with `emit(("paid", title))`, for a title that only the owner sets. It stays refused, since the owner could bar another party's way with it: test the length where it is set, or emit it by itself.
The same tester was refused `[5, 7, 9].nth(n % 3)`, which proves again. An index or a key that is read under a caller's key needs a test, even where only a stranger's call could fault.

**What 0.5.0 left.** A stranger's call faults harmlessly on a key that is not in the map, and the prover cannot tell that from a party whose own entry faults for ever. That is so with the tokens in hand too. An import may answer better the next time.
A caller is taken to be able to mend any value that it has a say in, though no `Nat` mends `nth(now() / period + k)`. The author answers for an argument's sign, as in `xs.nth(i % xs.length())`. A model tester saw both prove, and did not run them.

**Fixed, by [a blunt rule](../blunt-rules.md).** On the way to tokens every operation must be shown to succeed, unless the call brings one of its operands. Contracts that already run [keep the flaw](old-bytes-keep-their-flaws.md).
