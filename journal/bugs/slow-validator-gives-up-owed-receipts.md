# A slow validator takes its peers' silence to mean that its owed receipts are pruned

- Ids: `slow-validator-gives-up-owed-receipts`
- Status: fixed
- Found by: a run on 300 validators
- Test: [`OwedReceiptsTest`](../../network/validator/src/test/java/tollgate/validator/history/OwedReceiptsTest.java)

**Seen.** One of 99 that returned, on a starved host whose links timed out, skipped five heights that it might have signed. They were under a minute old, and 200 peers had them. Nothing was lost, but after a power cut everywhere all of their signers might do the same.

**Cause.** It gave up after 5 s without progress, which was meant for one that returns after its receipts were pruned.

**Fix.** That holds only for receipts that are past their promised hour. Younger ones are awaited for five minutes without any progress, which is for those that a disaster has taken.

**Not chosen.** Waiting for denials would need no time at all. But they come one at a time, so 200 would take most of the minute that a return may, after every long absence.
