# A join of lists of many deployments' names runs a validator out of heap

- Ids: none
- Status: fixed
- Found by: a model developer, who measured the worst case of [N41](filing-names-cannot-stop.md)
- Test: [`HeavyTermsTest.noActivationTakesOrPublishesTheNamesOfMoreOwnersThanTwoTermsHold`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)

**How it showed.** 32,768 deployments each kept 16 KB, and one join took 16 messages with 2,048 of their names in each. The machine alone ran out of a validator's default heap, 768 MiB, as it stored that cut.

**Cause.** Each name in a term is filed in its owner's table, so the cut rewrote a page of every owner. A term had a limit on its owners, and an activation had none.

**Fix (rules 5).** A join may take, and an activation may publish, the names of 5,300 other deployments. That is what two terms hold, so no receive with one bind is affected. An activation that publishes many has them filed at once, so that its slice ends there.

**Cost.** A wider join is turned away as `size-limit`. Under rules 4 such a cut still needs a larger heap.
