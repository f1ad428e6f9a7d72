# After a failed sync, a restart trusts votes that never reached the disk

- Ids: N49, H
- Status: fixed
- Found by: a model developer, by reading
- Test: [`LogTest.whatAFailedSyncLeftInTheCacheIsNotTakenForDurable`](../../foundation/host/src/test/java/tollgate/host/LogTest.java), [`ThreadLoopTest.aDiskThatFailsAJobWhileTheLoopClosesIsReported`](../../network/node/src/test/java/tollgate/node/host/ThreadLoopTest.java)

**How it showed.** By reasoning. Linux marks the pages of a failed sync clean, so the next process reads them from the cache, and a later power cut leaves a hole under votes that were sent.
A sync that failed while the loop closed for a handover was not reported at all.

**Fix.** A log syncs each segment and has the kernel drop its pages before it scans. What is missing is then a torn tail, which was never sent. Open history files do the same. A disk's failure halts the process even while the loop closes.

**Cost.** A start reads the vote log and the recent cuts from the device.

**Not shown.** The test models the failure in the fake disk. No real device was made to fail.
