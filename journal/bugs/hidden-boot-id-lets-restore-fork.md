# Restored disks fork with no reboot, if the boot id is hidden

- Ids: `hidden-boot-id-lets-restore-fork`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: [`SharedVoteTraceTest`](../../network/node/src/test/java/tollgate/node/host/SharedVoteTraceTest.java)

**Seen.** Under systemd's `ProcSubset=pid`, four validators that were restored from a backup ran two payments of the same tokens.

**Cause.** A validator that could not read the boot's id neither read nor wrote its last vote in shared memory. Only the note's age needs that id.

**Fix.** The note is then kept with an unknown age. [The unit that we ship](../../examples/tollgate.service) leaves the id visible.
