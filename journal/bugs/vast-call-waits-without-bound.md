# A vast call that is shut out of its line waits for free without bound

- Ids: none
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`QueueDrainsTest.aVastCallThatIsShutOutOfItsLineDoesNotWaitWithoutBound`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java)

**Seen.** In a long queue, it was never refused as `queue-full`.

**Cause.** At each turn it was taken out and added again, which reset its time, before anyone knew whether it would get a place.

**Fix.** The place is worked out first. Whatever gets none goes on counting from when its wait began.
