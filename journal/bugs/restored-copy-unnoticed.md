# Backups that are copied slowly, or laid over their folder, go unnoticed

- Ids: N10, `ops6/restored-copy-unnoticed`, `break-saved7/hot-copy-of-0.4.0-unnoticed`
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.aRunningValidatorsBackupThatIsLaidOverItsFolderIsKnownToBeOld`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**How it showed.** As in [restored backups](restored-backups-fork.md), two of four were restored with their marks and began a second branch. The backup was one of 0.4.0, copied at 2 MB/s without its times;
or one of 0.4.0, laid over a folder that had since run 0.5.0; or a running validator's, laid over its own folder.

**Cause.** A store with no note of its birth counted as a copy only if each log had been written within 250 ms. And a copy that overwrites files in place keeps their births, so the live note stayed true.

**Fix.**

- A store with no note is a copy if all its files were born after the last cut that it voted for. The speed of copying no longer matters.
  At first that replaced the rule of 250 ms, and a model tester forked a network with a copy of a running 0.4.0 validator, which voted while it was copied. So both rules hold, for a store that has voted.
  The first try at that still forked, as another tester showed: it read the vote log before its times, which is [a mistake made once already](recover-accepts-old-backup.md), and its test stubbed the reading. [Both rules are gone now](unmarked-folders-misjudged.md).
- Each second the store notes how far it has voted in the name of an empty file. A backup cannot overwrite a name that it does not have, and a log that falls short of it counts as a lost disk.
- A tool that deletes that file, and replaces only the files that differ, leaves a vote log that was last written before it was born. That makes a copy too.

**Cost.** One empty file is made and one deleted each second, with no sync. A backup of a running validator will often be told that this file has vanished, which does no harm.
An old backup that is laid over its folder now counts as a lost disk, and not only as a copy.

**Rejected.** The note's time of last change, which `chmod -R` alters too. Comparing a log's last write with the note's birth, since a power cut may lose that time, and would then need an operator.

**What remains** leaves the same files as a power cut, like [an image](restored-images-fork.md), or takes a clock that is earlier than the backup. It [no longer forks history](../trusting-a-disk.md). The manual lists the cases under "A copied disk".
