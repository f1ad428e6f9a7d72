# Callers could still grow a value until the close faulted

- Ids: `prover/growth-behind-a-delete`, `break-prover/small-set-twice`, `contracts/name-opened-as-a-box`, `break-prover3/argument-in-items-voids-close`
- Status: fixed
- Found by: a model that followed two testers' leads
- Test: [`ThirdPartiesTest.noCallerGrowsAValueUntilTheCloseCannotReportIt`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.anArgumentInEachItemIsWeighed`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** An escrow whose state was `m.delete(old).set(caller(), 1)` proved, though its closing event held the map. So did one that reported a set of 4,096 numbers twice.

**Cause.** The search for a value that feeds itself followed only the operations that add. A `delete`, a `slice` or a pattern's rest on the way hid the cycle. And parts that were each small were never added up.

**Fix.** The search goes through all that is not a number or an address. `Weights` adds up the parts that tests keep small. That also lets a test of a collection's length count, which the refusal's advice had led authors to try in vain.

A first version of that relaxation asked only that the item be another value than the list, and passed `l ++ [l.slice(0, 100)]`. Items must now be flat. It also weighed an argument as an address, and a tester put a long one in each item. Literals now have their weights, and `deploy` weighs again with the arguments.

The third lead was a caller's value in a map of stacks. The flow analysis hid it from the check of a receive's name, since it keeps only boxes in that variable. It is now looked for where the item is read. That one was read and not run.

**Cost.** A queue that drops one item for each that it adds needs a test of its length, where something is at stake.

**What remains.** The libraries do not run `deploy`'s checks of arguments. A built program does not say which names hold items, so `deploy` refuses one that keeps a caller's value beside a stack in one map, even under another key: deploy its source.
