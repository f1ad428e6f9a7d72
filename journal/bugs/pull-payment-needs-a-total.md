# A draw under a contract is refused without a total

- Ids: N68
- Status: not a bug
- Found by: a model, from the list of known bugs
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

`contract charge(@to) = { deposit(draw(payer, 10), to) }` has no finite demand, so no debit at acceptance can cover it. The refusal shows the third argument that makes it a direct debit.
[An earlier entry](../pools-prices-callers.md#direct-debits) has the ways that were weighed.
