# After a leap, a copy of what has run waits out its time and is called pending

- Ids: `resend-after-a-leap-stays-pending`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`WaitersTest`](../../tools/sim/src/test/java/tollgate/sim/stories/WaitersTest.java)

**Seen.** A copy that reached a validator while it filled its gap waited 15 s and was answered `pending`, though the validator had its receipt for 14 of them.

**Cause.** A waiter searched history once. Heights that peers sent later woke no one. The same held for a wait that began before a leap, and outlasted it.

**Fix.** A search that finds neither a final receipt nor a run that is still going, while the node is not ready, leaves the id in doubt. So does a leap. It is searched for again as gaps shrink, at most ten times a second, and once more when the node is ready. A wait that ends meanwhile says `busy`.
