# One flipped bit in `handovers.json` stops every start

- Ids: `scale/damaged-handovers-file-stops-every-start`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`MissedHandoverTest.aDamagedRecordOfHandoversIsMended`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java)

**Steps.** Change the committee once. Stop a validator, flip one bit in the middle of `handovers.json` in its data folder, and start it.

**Expected.** It mends the file. Its own network file and all its peers have that handover.

**Seen.** Each start exits with 1: "the handover to epoch 1 is not certified by the epoch before". That line names no file.

**Cause** in 0.6.0, inferred. network/node/src/main/java/tollgate/node/config/EnteredEpoch.java:31 takes the file as it is. It has no checksum, and nothing takes a failure to read or verify it for damage.

**Fix.** The folder keeps a second copy, `handovers.spare`. If they differ, the one that verifies mends the other. If neither does, the error names the files.
Peers have the handovers too, but cannot say which epoch this folder had entered, and a guess too high could pass over the only copy of a last state.

**Cost.** One small file. A folder of 0.6.0 gets it at its first start.
