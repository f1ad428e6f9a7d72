# A skipped price compiled if the change went to the caller by a result, a tuple or a cell

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`MovesTest.noLaterPaymentHidesASkippedPrice`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** `sold += 1; if (count(pay) >= 100) { … }; deposit(pay, who())` compiled, where `who` returns `caller()`. A buyer who gives 99 has the sale. The caller inside a tuple did the same.

**Cause.** Each fix had added one more way to spell the caller, and every other address counted as another's.

**Fix.** `Callers` follows the caller's address through every term: results, tuples field by field, lists, branches, and the cells and rows that the same call wrote. An address that may be the caller's makes up for no skipped price, and still counts as a payment that can be skipped. Only new sources are refused.

**Weighed.** A public method's parameter can name the caller too. But a commission above a threshold, with the rest to a payee whom the caller names, is a sound and common program, and reads the same. It still compiles.
