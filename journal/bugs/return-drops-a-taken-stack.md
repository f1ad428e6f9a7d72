# A `return` still sent a row's stack to the wrong party

- Ids: `contracts/K7-return-refunds-a-split-stack`, K7
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`MovesTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** `settle(job.pay, rates.get(1) else return)` proved. With no such rate the job's row stayed removed, and the worker's 500 tokens went back to the client.
So it was with `deposit(held.take(1) else return, payees.get(1) else return)`, and after the stack had been renamed, joined or assigned. A timer invites this, since it may not abort.

**Cause.** The compiler watched only the names that a `let` bound straight from a `take`, and only until they were first moved.

**Fix.** It follows the tokens. Those from a row, a cell or a method's result must be paid, kept or refunded on every path, under any name. A `return` is refused while they are an earlier operand.

**Again.** On 0.6.0 a model tester split a tenth off a job's pay, and a `return` sent the worker's 4,500 back. Split stacks and parameters were not followed, since their rest is often change. Now a `return` may send such a stack home only if no later code spends it. A public method may still decline its caller's stack, until it has stored or paid anything. The story "a return skips no payment unsaid" of `DiagnosticsTest` shows that, and two more of the kind: the right side of `and`, and a loop that fills an outer `var`.

The arguments of a timer that could not be set go home, as any stack that is left over does.

**Cost.** Sources that proved before are refused until they say where such a stack goes. Deployed code is unchanged, and keeps the flaw.
