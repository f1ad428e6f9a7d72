# Restored disks fork with no reboot, if systemd has cleared shared memory

- Ids: `logout-lets-restore-fork`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.7.0
- Test: [`SharedVoteTraceTest.theLastVoteOutlastsALogoutButNotAnErasure`](../../network/node/src/test/java/tollgate/node/host/SharedVoteTraceTest.java)

**Seen.** Four stopped validators were restored with `rsync -c --inplace`, and their files in `/dev/shm` were deleted, as systemd does at a logout or under `RemoveIPC`. They then ran two payments of the same tokens.

**Cause.** The note of the last vote was taken to last until a reboot.

**Fix.** A copy goes to `$RUNTIME_DIRECTORY`, which [our unit](../../examples/tollgate.service) preserves, or else to `/tmp`. That may be a disk, so a thread of its own writes it, and a kill can leave it one vote behind. A note only ever speaks against a disk, so a copy that outlives a reboot does no harm.

| Weighed | Why not |
|---|---|
| Doubt a disk whose note is gone though the boot is the same | A backup from an earlier boot passes, and containers would need `resume` at each restart of all |
| The kernel's keyring | It needs a native call that containers forbid, and its keys expire |

**Left.** A unit or container that discards both folders at each stop is still as after a reboot.
