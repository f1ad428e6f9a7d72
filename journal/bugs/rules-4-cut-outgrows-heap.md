# Under rules 4, a cut can write or import more than the heap holds

- Ids: `machine/rules-4-cut-outgrows-heap`, N41
- Status: fixed
- Found by: a model developer, looking for more of [this kind](heavy-terms-fill-heap.md)
- Test: [`SmallHeapTest`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java)

**How it showed.** One user could make a cut of rules 4 outgrow the heap in two ways, and an upgrade would have left the network down.

- 400 small deployments each fired one contract that holds 4 MiB, and each left its firing stored.
- Deployments that wait for a missing import can each import 31 programs of 64 KB, and each cut loaded all of those.

**Causes.** A cut kept all that it wrote in memory three times: as terms' bytes, as records, and in the store. And a program stayed loaded until the cut ended, since terms held its nodes.

**Fix, under any rules.** No result changes.

- Past 32 MiB, a cut's heavy records wait in the state's log, and the store takes them 8 MiB at a time.
- Terms refer to their code by index, and [programs are let go](../programs-on-demand.md) past a budget.

The test's two histories run the earlier build out of 160 MiB, and now give in that heap the checkpoints that it gives in 6 GiB.
On a devnet of 0.4.0, the firings killed the three validators that had the default heap. Started from this release, they paid again within 22 s, and agreed with the fourth, which ran 0.4.0 in 10 GiB.
The imports only stalled a devnet of 0.4.0, whose door then took no more than 22 such deployments. That way to a halt was shown in the small heap alone.

**Cost.** Such a cut is still slow, and writes its heavy records to the log three times. Rules 5 allow neither.
