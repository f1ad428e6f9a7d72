# A short receipt could wait for the next cut

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`ShortReceiptsTest.itDoesSoWhenTheFinalizationComesLast`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java)

**How it showed.** In a busy committee under 12, some who asked for the short form got the full one, later. No release had it.

**Cause.** A short receipt needs a result, a sum of votes and a finalization. Only the first two made a validator look for waiting clients, and since [finalizations ride](../the-loop.md#finalizations-that-ride) the third can come last.

**Fix.** It looks after each of the three.
