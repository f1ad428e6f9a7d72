# Two pieces of the compiler's advice would pay the wrong party

- Ids: none
- Status: fixed
- Found by: a model tester, in [ten contracts](../ten-contracts.md)
- Test: [`sources.txt`](../../calculus/service-compiler/src/test/resources/sources.txt)

**Seen.** An insurance pool whose home is `self()` was told to name a person as its home, or to sweep to an owner. Either gives one party what comes home from the pool.
A loop of payments in `on end`, in an asset that may be frozen, was told to add `else return`. One frozen payee would then leave all later ones unpaid.

**Cause.** The first advice knew only services with an owner. The second was the general one for all that can abort.

**Fix.** The first also shows how a pool collects, as does the manual. An operation that a freeze can stop has advice of its own.
