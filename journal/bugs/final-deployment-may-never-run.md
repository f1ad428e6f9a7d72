# A deployment of a final block can end without running

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`FinalButNeverRunTest.evenIfTheQueueIsLong`](../../ledger/state/src/test/java/tollgate/state/FinalButNeverRunTest.java) is expected to fail. [`FinalButNeverRunTest.evenIfItsWindowHasClosed`](../../ledger/state/src/test/java/tollgate/state/FinalButNeverRunTest.java) covers the part that is fixed
- Meanwhile: wait for the receipt. A refused deployment is charged nothing, and can be built again

**Seen.** A call was final inside its window of 2 s, and its import was final 3 s later. It was refused as `expired`. With a longer window it runs.
With small limits, four deployments waited behind their payer's long run while the queue was long. After 30 s three were refused as `queue-full`.

**Cause.** [Finality binds](../binding-finality.md) only what a cut has no time or room for. What waits for an import or for its own purses is not queued, since such a wait is free. For the same reason a long queue drops those that stay blocked.

**Known by reading, with no test.** An entry that names an unknown program gets no receipt, and only its validators' memory brings it back.

**Fixed in part (rules 9).** One that waits for an import gets a first receipt, and cannot expire. That wait ends after 30 s anyway. Nor can one expire that waits for funds behind the queue.

**Why the rest stays.**

- A wait for its purse's running deployments can last for days, and the window is the sender's only way to end it.
- A wait with no place is free, and the queue is finite, so some such wait must end in a refusal. A deposit for the place would break ceilings that were signed with no queue in mind, and the sender who lacks funds cannot pay one.
- Refusing blocks that name an unknown program would make a vote depend on the ledger's state, which voters do not have yet. That was not tried.
