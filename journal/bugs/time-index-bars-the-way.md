# An index that grew with the time faulted every call before it took the pot

- Ids: `break-prover5/time-index-bars-the-way`
- Status: fixed
- Found by: a model tester, on a development network
- Test: [`LocksTest.soMayTheTimeOrAPartysOwnEntry`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

**How it showed.** A call worked out `[5, 7, 9].nth((now() - start) / period)` before it took the pot. The program proved, and after three periods every call faulted, so the pot was locked for good.

**Cause.** [On the way to the pot](fault-bars-the-way.md) the prover checked only values from the program's own messages, and not `now()` or `height()`. With the pot in hand it refused the same code, and advised doing it before taking the state.

**Fix.** The time counts as state does, in a source or a built program. A fault that would come on every call has advice of its own: test the value, and let the other branch reach the tokens too.
So that the plain test works, an index may be below a literal, or be a remainder by one, if each list that can get there is written out and is that long, and [no argument can make it negative](wider-trust-in-the-prover.md).

**Cost.** An index by the time needs a test even in a program that retires before it is out of range. The test must be on the index itself, named by `let`: a test on `now()`, or on the same sum written out again, does not count. A contract that is already running keeps the flaw, so prove its source again.
