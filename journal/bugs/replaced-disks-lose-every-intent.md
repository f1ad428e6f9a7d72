# Replacing every validator's disk in turn loses the earlier cuts

- Ids: `replaced-disks-lose-every-intent`
- Status: open
- Found by: a model tester, by reading, before release 0.9.0
- Test: [`WipedCutsTest.aWipedValidatorFetchesTheCutsOfItsReceipts`](../../tools/sim/src/test/java/tollgate/sim/stories/WipedCutsTest.java)

**Seen.** In the simulator, a validator that starts on an empty disk fetches the old receipts and is ready, but answers `pruned` for their intents. So once each disk has been replaced, only an archive can have those cuts. No receipt is lost.

**Cause.** A voter counts as a gap only what lies between its own cuts, and not what lies below its first. `/v1/ready` does not wait for cuts.

**Open.** The test is expected to fail. A fix must fetch the cuts down to the lowest receipt, go on with that after a restart, and tell the operator when the next disk may go.
