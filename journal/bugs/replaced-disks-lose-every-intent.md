# Replacing every validator's disk in turn loses the earlier cuts

- Ids: `replaced-disks-lose-every-intent`
- Status: fixed
- Found by: a model tester, by reading, before release 0.9.0
- Test: [`LackedCutsTest.everyDiskIsReplacedAsSoonAsTheLastIsReady`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java)

**Seen.** In the simulator, a validator that starts on an empty disk fetched the old receipts and was ready, but answered `pruned` for their intents. So once each disk has been replaced, only an archive could have those cuts. No receipt was lost.

**Cause.** A voter counted as a gap only what lay between its own cuts, and not what lay below its first. `/v1/ready` did not wait for cuts.

**Fix.** [One rule for every node](../lacked-cuts.md): all that its log lacks above its lowest receipt is a gap, and is fetched. A new disk is `filling` until then, also after a restart, so the operator knows when the next may go.
