# An archive's heap grows with its age

- Ids: none
- Status: open
- Found by: a model tester, by reading
- Test: [`ShelfTest.nothingOfAVolumeThatIsLongUnusedStaysInTheHeap`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) is expected to fail. [`ShelfTest.aShelfKeepsOnlyTheDirectoriesThatItLastUsed`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) covers the part that is fixed
- Meanwhile: give an archive 30 MB more heap for each TiB of receipts

**Cause.** Each history file of 16 MiB kept its directory of 4 KiB in the heap: about 2 GB a year at the peak.

**Fixed in part.** Only the 2,048 directories last used are kept. A read of another file reads its directory first.

**Left.** Each file still has its name and span in the heap, 457 bytes by a comparison of 3,000 files with 13,000. That is 30 MB for each TiB, or about 230 MB a year at the peak.

**Two attempts failed.** Each is one run on a busy machine, with made-up receipts in real files.

| Attempt | Result |
|---|---|
| Files of 256 MiB, so that there are a 16th as many | The open file's index is in the heap, and a start builds it again. That took 68 MB and 20 s, against 4 MB and 3 s. It would pay only past 3 TiB, and offsets stop a file at 2 GiB |
| Make each file's name when it is needed | With a node's compact headers, a file took 247 bytes, and 72 more before. The heap grows as surely, so we did not keep it |

**Not built.** Runs of files could share one entry, and be searched on the disk. But a page about a busy purse takes the span of every file, and a start lists every name, so both would still need heap in step with the archive.
A whole fix needs lazy look-ups and folders within the store. We judged that too large a change to the only copy of old receipts.
