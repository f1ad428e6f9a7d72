# Some of a cut's work cannot stop, so the dearest cut takes several times its limit

- Ids: N41, `break-heap/heavy-deadlines-stall`
- Status: open
- Found by: earlier reviews by models, a model developer and a model tester
- Test: [`HeavyTermsTest.aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)
- Exposed: everyone waits, for up to seconds, while someone moves terms of many MiB
- Meanwhile: nothing; the work is counted and bounded, and loses nothing

| Part of N41 | Now |
|---|---|
| A page loads every program of its names | [Fixed](heavy-terms-fill-heap.md) |
| The delayed queue is examined whole in each cut | The programs that it loads are limited. Its look-ups are bounded by the queue's size, as before |
| Nodes that cost no ticks | [Fixed](unmetered-nodes.md) |
| One firing is indivisible | Open. A join of 16 messages of 1 MiB of nested lists makes a cut of 50 million ticks, where the limit is 8 million. The heap holds |
| One term is decoded and stored whole | Open. The deadline of a receive that holds 4 MiB of nested lists makes two cuts of 12 and 14 million ticks. With 24 due at once, other deployments waited up to 3.4 s on a busy machine |
| Filing a term's names writes to each owner's table, without a stop | Open. It is counted, and a term can name about 2,600 owners |
| Disk waits, and the balances of an isolated deployment's 32-byte arguments | Open: as they were |

A limit on the weight of one firing would close the join. It would also turn away joins that run today, so it was not added.
The deadlines need a term that moves by copying its bytes, and whose values are decoded only when they are used. There was no time to try that.
