# A service that had ended itself paid again in the same block

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** A hedge paid its winner and called `endAt(now())`. A block that settled five times took 5,000 tokens where 1,000 were due.

**Cause.** A call tested a service's end only when it first reached it, and a new end counted only from the commit. The reference model had the same rule, so it agreed.

**Fix.** Every call into a service tests the end as the transaction has left it, and aborts as `no-contract`. That holds for views too, and through other services.
