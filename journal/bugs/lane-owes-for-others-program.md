# A lane owed for a program that only others had queued

- Ids: none
- Status: fixed
- Found by: a model reviewer, on 0.8.0
- Test: [`WaitingTest.aLaneOwesForAProgramOnlyWhileItHasACallOfItQueued`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** A lane with nothing queued still counted as owing, and so lost its share.

**Cause.** A program counted against the lane that first needed it.

**Fix.** Under rules 9 the lanes that have calls of it queued share its bytes.
