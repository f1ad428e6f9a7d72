# `devnet down` and `host stop` can return while the data folder is still locked

- Ids: none; a test that failed once
- Status: fixed
- Found by: a model developer
- Test: [`RunbooksTest.recoverTakesNeitherALostDiskNorAnOldOneForASurvivor`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**How it showed.** Once, on a busy machine, `committee recover` straight after a stop was refused as `data-locked`.

**Likely cause.** A validator counted as gone once its command line was empty. Linux frees a process's memory before it closes its files.

**Fix.** A stop also waits until the process is gone, or is a zombie with no other thread.

**Not shown.** The race was not reproduced on purpose, so the test does not fail reliably without the fix.
