# A deployment of a final block can end without running

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`FinalButNeverRunTest.evenIfItsWindowHasClosed`](../../ledger/state/src/test/java/tollgate/state/FinalButNeverRunTest.java), [`FinalButNeverRunTest.evenIfTheQueueIsLong`](../../ledger/state/src/test/java/tollgate/state/FinalButNeverRunTest.java) are expected to fail
- Meanwhile: wait for the receipt. A refused deployment is charged nothing, and can be built again

**Seen.** A call was final inside its window of 2 s, and its import was final 3 s later. It was refused as `expired`. With a longer window it runs.
With small limits, four deployments waited behind their payer's long run while the queue was long. After 30 s three were refused as `queue-full`.

**Cause.** [Finality binds](../binding-finality.md) only what a cut has no time or room for. What waits for an import or for its own purses is not queued, since such a wait is free. For the same reason a long queue drops those that stay blocked.

**Known by reading, with no test.** An entry that names an unknown program gets no receipt, and only its validators' memory brings it back.

**To try.** Let a waiting call pay a deposit for its place. Keep a program for as long as blocks may name it, and have voters refuse a block that names any other.
