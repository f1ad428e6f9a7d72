# Some of a cut's work cannot stop, so the dearest cut takes several times its limit

- Ids: N41
- Status: open
- Found by: earlier reviews by models, and a model developer
- Test: [`HeavyTermsTest.aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)
- Exposed: everyone waits for a cut in which someone moves terms of many MiB
- Meanwhile: nothing; the work is counted and bounded, and loses nothing

| Part of N41 | Now |
|---|---|
| A page loads every program of its names | [Fixed](heavy-terms-fill-heap.md) |
| The delayed queue is examined whole in each cut | The programs that it loads are limited. Its look-ups are bounded by the queue's size, as before |
| Nodes that cost no ticks | [Fixed](unmetered-nodes.md) |
| One firing is indivisible | Open. A join of 16 messages of 1 MiB of nested lists makes a cut of 50 million ticks, where the limit is 8 million. The heap holds |
| Filing a term's names writes to each owner's table, without a stop | Open. It is counted, and a term can name about 2,600 owners |
| Disk waits, and the balances of an isolated deployment's 32-byte arguments | Open: as they were |

A limit on the weight of one firing would close the join. It would also turn away joins that run today, so it was not added.
