# A direct debit that is used up duplicates the state, or drops it

- Ids: `programs/allowance-duplicates-state`, `programs/allowance-loses-state`, `programs/long-text-voids-state`
- Status: fixed
- Found by: a model tester
- Test: [`RewritesTest.stateBesideDirectDebitsIsNeverLostAndNeverDoubled`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the story `direct-debits.txt`](../../calculus/machine/src/test/resources/scenarios/direct-debits.txt), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** One ticket was given out twice. A bid of 1 emptied an auction. A long text destroyed state that one body took and put back.

**Cause.** The rewrite put state back unless a send stood directly beside the draw, and never where the state had come in a call. It also moved the block to a later activation, where a fault puts nothing back.

**Fix.** State goes back with a declined draw only if no code beside it sends that state or pays. A private contract that only passes on the state that it was handed does that unpaid too. A check on the flow then follows private calls, and refuses a program in which it could go back twice or never.
The receive that takes the state now takes the allowance too, so the block stays in its activation.

**Cost.** Such sources get other bytes. Their toll at first fell by two tokens, which would have locked callers who read it from the source out of running contracts, so the draw keeps those two steps.
