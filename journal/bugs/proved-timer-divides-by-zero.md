# A proved plain timer divides by zero with a stack in hand

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`LocksTest.aTimerThatHoldsAStackIsCheckedThoughNoOneCanCallIt`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

**Seen.** A program with no published name splits at `700 / (now() % 7)` in a timer. It proved without `--allow-faults`, and 13 of 80 timers faulted and paid nothing.

**Cause.** The check for faults passed over a program that no one can call or answer, though the time varies there too.

**Fix.** One that handles tokens and has later work gets the checks on values. Overflows stay with the ranges, which know all of its numbers. Giving it every check refused a safe product of two counts.

**Cost.** Such a source needs a test, a `try` or `--allow-faults`.
