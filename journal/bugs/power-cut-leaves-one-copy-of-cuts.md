# After a power cut, validators leap over their last cuts, so one replaced disk loses those

- Ids: `power-cut-leaves-one-copy-of-cuts`
- Status: fixed
- Found by: a model tester, on real processes and real file systems
- Test: [`SkippedHeightsTest.andNoCutGoesWithThatDisk`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java), and `norDoesOneThatFetchesASnapshotDropThem`

**Seen.** Three of four validators lost power, leapt to the fourth, and were ready. The fourth's disk was then replaced, and up to 11 cuts were gone for good: their intents were `pruned` everywhere, and `replay` stuck. Receipts and balances were whole.

**Cause.** The archive of cuts is synced once a second, since a final cut is in its voters' logs. A start archives a cut again only within 64 of what has run, and a jump dropped the rest. [The rule of the last copy](../the-last-copy.md) covered only receipts.

**Fix.** Before a state above them is saved, the cuts that a start found in the vote log are archived and synced. Certified checkpoints show which are final: a leap's own, or for a snapshot those of the owed receipts. Over a third of the members both voted for a cut and signed its result, and each of those keeps it.

**What failed.** At first a leap waited for that sync too. On a disk of a second a job, the wait caused a second leap. Now the landing's own save does it.
