# Where a piece of a pool may be

Once a pool is split with no books, nothing says whose tokens are in each piece. So no piece may ever go home. Twice the prover tried to tell, for any code at all, whether a message would be taken. Testers got round both.

It now accepts only what it can derive, in three steps.

| Step | Shows | By |
|---|---|---|
| `PooledRefunds` | On each path a piece is paid, rehomed, sent on a private name, or held by a `for` with a deadline | Walking the paths |
| `Keepers` | The message is taken at once, or its name stays in reach | Receives that are parked with no test on the way, and that a published name or a sure message can wake |
| `Baton` | Nothing rests when the program retires, or when its last taker fires | Counting. The root has one baton, and the state's message, a timer with a piece and `retire()` each need it |

The baton also answers what the guesses had left out: two pieces on one name, of which a close takes one.

**Not chosen.** The prover could rehome each piece to the deployer by itself. That is safe, but silently turns a refund into the deployer's income. The refusal names `rehome`, so the author says it.

**Upgrades.** Versions cannot see one another, so no piece goes on a kept name, and the first version settles for each name whether pools do.

Of the 397 programs that proved among the examples, the manual, the tests' stories and the testers' sources, this rule refuses two. Both lose money.
