# Sound programs that 0.4.0 proved were refused, with advice that did not work

- Ids: `contracts/sound-programs-refused`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** Eight programs, such as a hash lock and a late penalty, were `caller-can-fault`. The advised `if` changed nothing for a text's length, or for `now() - due`.

**Cause.** It came with [turning the check round](caller-can-fault-missed.md), which knew too few ways to show an operation safe.

**Fix.** It now reads a test of a length, knows that time does not go back, that an argument's items are the author's, that a count less a percentage of it is not negative, and that a set of an argument's members is bounded. All eight prove.
