# Three joiners that were restored file by file formatted themselves as originals, and forked history

- Ids: none
- Status: fixed
- Found by: a model tester, by reading, and then a model developer, on real processes
- Test: [`NewKeyMarkTest.aMarkThatIsRestoredBesideItsKeyCountsForNothing`](../../network/node/src/test/java/tollgate/node/config/NewKeyMarkTest.java), [`NewKeyMarkTest.norIsABackupOfHardLinks`](../../network/node/src/test/java/tollgate/node/config/NewKeyMarkTest.java)

**Seen.** A sole founder added three joiners, and heard nothing from them while they certified a payment. Their machines rebooted, and they were restored by `rsync -a --delete` from before their first start. All four then certified a second history, with no `resume`.

**Cause.** `validator.key.unused` named only the key's inode and birth. `rsync` leaves an unchanged key alone, so the restored mark still fitted. The reboots had cleared [the traces](restored-joiner-formats-itself.md), and a folder that has just been formatted is no copy.

**Fix.** The mark also names its own birth. Where the file system keeps none, it names the key's last change, which spending the mark moves. Restored joiners now arrive lost.

**A model tester broke that** with a backup by `cp -al`, which shares the mark's birth. So a mark is now overwritten before it is deleted.

**Weighed.** Using the key's last change everywhere is simpler, but a `chown` before the first start would then make a sound joiner a lost disk. A hard link to the key comes back with `rsync -H`.

**A first script showed nothing,** since its founder had seen the joiners vote, and showed their disks up.

**Cost.** A key that 0.6.0 made, and that has never run, needs `--format` at its first `follow`. So does one whose owner or mode has changed, where there are no births.
