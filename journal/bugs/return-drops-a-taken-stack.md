# A `return` still sent a row's stack to the wrong party

- Ids: none
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`MovesTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** `settle(job.pay, rates.get(1) else return)` proved. With no such rate the job's row stayed removed, and the worker's 500 tokens went back to the client.
So it was with `deposit(held.take(1) else return, payees.get(1) else return)`, and after the stack had been renamed, joined or assigned. A timer invites this, since it may not abort.

**Cause.** The compiler watched only the names that a `let` bound straight from a `take`, and only until they were first moved.

**Fix.** It follows the tokens. Those from a row, a cell or a method's result must be paid, kept or refunded on every path, under any name. A `return` is refused while they are an earlier operand.

**Left.** These still go home unsaid, as any stack that is left over does: both parts of a local that was split, a method's own parameters, and the arguments of a timer that could not be set.
