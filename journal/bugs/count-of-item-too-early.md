# `count` of a stack in a collection is taken too early

- Ids: `programs/count-of-collected-stack`
- Status: fixed
- Found by: a model tester
- Test: [the story `counted-items.txt`](../../calculus/machine/src/test/resources/scenarios/counted-items.txt)

**How it showed.** Two certified events said that one load's 500 were paid. A count in a branch that was not taken faulted.

**Cause.** Every count was moved to where its variable is bound. That is right for a stack, which cannot change, but another call can empty an item.

**Fix.** An item is counted in each activation that asks, as late as can be. If that activation goes on to take it, the item stays in hand in between. Without that, two claims woken by one call would both have seen 500.
A count in the very condition that tests for the item is refused.

**Cost.** Such sources get other bytes and tolls.
