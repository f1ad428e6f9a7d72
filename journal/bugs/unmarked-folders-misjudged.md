# A slow copy of a running 0.4.0 validator goes unnoticed, and a folder made under a fast clock seems a copy

- Ids: `break-saved7/fast-clock-upgrade-seems-copied`
- Status: open
- Found by: a model tester, who showed the fast clock on processes. The slow copy was found by reading
- Test: [`DataFolderTest.evenIfItsLogWasCopiedSlowly`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) and [`DataFolderTest.anEarlierReleasesFolderThatWasMadeUnderAFastClockIsNoCopy`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) are expected to fail
- Exposed: data folders that 0.5.0 has not yet run in. If a third of the validators start from such unnoticed copies, history can fork. A folder that is younger than its clock's former error only waits in a stall
- Meanwhile: take new backups after the upgrade, and wipe the disk in place of restoring an older one. If a folder that was never copied is called a copy, delete `copied` in it

**Cause.** Earlier releases noted no birth, so a copy is guessed from times. One rule wants all files born after the last cut that was voted for, and the other wants each log written within 250 ms.
A slow copy, without times, of a validator that goes on voting meets neither. A folder whose files were born under a fast clock meets the first.

**Not tried.** Comparing with the oldest cut in the vote log would notice the slow copy, but would take more honest folders for copies, such as one that was wiped in a stall.
