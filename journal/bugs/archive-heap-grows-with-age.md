# An archive's heap grows with its age

- Ids: none
- Status: open
- Found by: a model tester, by reading
- Test: [`ShelfTest.aVolumeReadsItsDirectoryAgainOnceTheCacheHasDroppedIt`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) covers the part that is fixed

**Cause.** Each history file of 16 MiB kept its directory of 4 KiB in the heap: about 2 GB a year at the peak.

**Fixed in part.** Only the 2,048 directories last used are kept. A read of another file reads its directory first.

**Left.** Each file still has its name and span in the heap, an estimated 400 bytes.
