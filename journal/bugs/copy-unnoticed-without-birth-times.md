# Where the file system keeps no times of birth, a folder restored with `cp -a` is not noticed

- Ids: `storage/copy-unnoticed-without-birth-times`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DataFolderTest.aCopyShowsWhereTheFileSystemKeepsNoBirths`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**Steps.** Put four validators on ext4 with 128-byte inodes. Back up three with `cp -a`, and make a payment. Kill all, restore the three into empty folders, start them, and run `resume`.

**Expected.** A warning, and `copied-data` from `resume`.

**Seen.** No warning. `resume` takes all three, and they begin another history, which answers the certified payment with 404: "has every receipt so far".

The operators should not have resumed. The bug is that the guard for that mistake is silently off. I expect the same on NFSv3 and older XFS.

**Cause** in 0.6.0 (read; the control bears it out). `network/node/src/main/java/tollgate/node/host/CopyWatch.java:27` reads `creationTime`. Where there is none the JDK gives the time of last change, which `cp -a` restores, so the `born-…` name fits.

**Fix.** Each run probes the file system, by backdating a new file. If its birth moves too, the mark is named after the `ctime` of a file that is never touched again.

**Cost.** On such a file system, `chown` or `chmod` of the store looks like a copy.
