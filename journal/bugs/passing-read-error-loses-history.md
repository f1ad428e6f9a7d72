# A read error that passes makes an archive drop whole files of receipts

- Ids: `break-core/passing-read-error-loses-history`
- Status: fixed
- Found by: a model tester
- Test: [`DamagedHistoryTest.readErrorsThatPassLoseNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java)

**How it showed.** Reads of history failed for 4 s. Afterwards the only archive was `ready` without its old receipts. No release had this: it came with [taking a bad sector for damage](history-never-scrubbed.md).

**Cause.** The file was salvaged at once, while reads still failed, and then set aside for good.

**Fix.** Such a file is salvaged again at each start, and after waits that double from 1 s to an hour, until all of it has been read. For ten minutes no gap is given up, so nothing is called pruned meanwhile.

**Cost.** What is got back is copied to new files. One with a bad sector stays on the disk, and is read each hour.
