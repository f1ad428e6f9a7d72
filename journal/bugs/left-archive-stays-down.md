# After a reboot, `host start` leaves out an archive that its successor still needs

- Ids: `break-saved/host-skips-moved-leaver`
- Status: fixed
- Found by: a model tester, by reading
- Test: [`FoundingCommandsTest.aHostStartsAnArchiveThatHasLeft`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java)

**How it showed.** An archive that had left was neither started nor listed. Its successor would wait for it, or after ten minutes give up the receipts that only it had.

**Cause.** `host start` started only members.

**Fix.** It also starts an archive that has left, while its key is in the folder, its data is there, and no member has its ports. Its config is brought up to date like a member's, which the first fix missed, so that it failed after a folder had moved. If it cannot start, the command fails. Other leavers hold nothing that is promised and that members lack.

**Cost.** Such an archive comes back at each `host start` until its key is destroyed.
