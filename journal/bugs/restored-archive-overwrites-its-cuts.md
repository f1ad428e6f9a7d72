# A restored archive overwrites a whole file of cuts with its older copy

- Ids: `followers/restored-archive-overwrites-its-cuts`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LastCopyTest.anOlderCopyOfAFileOfCutsDoesNotReplaceIt`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Steps.** Back up a running archive's data with `cp -r`, as `rsync -a` would. Later, after a restart has sealed its file of cuts, back it up again to the same place. Restore that into an empty folder, and start.

**Expected.** It has every cut that the backup has.

**Seen.** The backup holds both `feed-v1-1` (81,627 bytes) and `feed-v1-1.open` (5,150). The start replaces the first by the second. Cuts 44 to 302 become `cutGaps`, and `replay` fails. Each earlier run of the backup can cost up to 32 MiB so. They are gone for good if the archive was started on the backup itself, or the backup job runs again.

**Cause** in 0.6.0 (the files' sizes confirm it). network/validator/src/main/java/tollgate/validator/feed/CutLog.java:162 salvages every open file, and `FramedFile.seal` renames it over the sealed one of the same name. history/Shelf.java:76 has the check that is missing here.

**Fix.** An older copy of a file of cuts never replaces it.

**Cost.** The unsealed copy is set aside, and is read again for any cuts that the sealed one lacks.
