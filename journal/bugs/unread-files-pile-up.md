# While all reads of history failed, its files piled up without end

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`DamagedHistoryTest.aDiskThatGoesOnFailingReadsHaltsItsValidatorAndLosesNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java)

**How it showed.** A real validator made 13 `unread-history` files in 10 s, and a simulated one 938 in 15 minutes. No release had this: it came with [waiting for read errors to pass](passing-read-error-loses-history.md).

**Cause.** Each file that fails a read is kept, and its heights are fetched into a new one, which fails too.

**Fix.** Once further files have failed in 600 different seconds, and none has been read again meanwhile, the disk counts as failed and the validator exits with 70. A start takes back all that can be read.

**Rejected.** Deleting a file whose heights have been fetched again. On such a disk the new copy is no better than the old.
