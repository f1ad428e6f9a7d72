# The Java client's test clock stepped while a request was under way

- Ids: none
- Status: fixed
- Found by: a model developer, on busy cores
- Test: [`IdleClockTest`](../../clients/java/src/test/java/tollgate/client/IdleClockTest.java)

**Seen.** `SubmitTest.theFirstCopyLeavesARegionThatServesNothingAndCostsNoBudget` failed once: validator 1 received 301 deployments, not 300.

**Cause.** `IdleClock` moves when all threads sleep, and left the JIT compilers out. But a thread with work can sleep until a compiler gets a core again.
A probe that only loads classes and collects garbage saw the clock step in 15 of 18 runs on busy cores, and in none of 8 once compilers counted.
By reading, one step of 40 ms makes a receipt of the test's warm-up overdue, and its copy goes to validator 1. The test's own failure was not repeated.

**Fix.** Compilers count as any thread does. `SubmitTest` is unchanged.

**Cost.** The clock also waits for compilation.
