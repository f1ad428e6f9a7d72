# `load --history` and `bench merge --plot` overwrite a key file

- Ids: `commands/load-and-bench-overwrite-a-key`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.noRecordOrPlotReplacesAKey`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** Make two keys. Give one to `tollgate load --history`, and the other to `tollgate bench merge --plot`, as a slip in completing a name would.

**Expected.** `exists`, as from `transfer --out`, `build` and `statement`.

**Seen.** Neither warns. One key file is now a record of the run, and the other a picture. The secrets are gone, and with them their purses.

**Cause** in 0.6.0 (read, and borne out by the run). tools/load/src/main/java/tollgate/load/record/RecordWriter.java:15 and tools/cli/src/main/java/tollgate/cli/bench/MergeCommand.java:57 truncate whatever is there.

**Fix.** Before any work, both refuse a file that has something in it, unless it opens as their own output does.

**Cost.** None.
