# A liar who claims old receipts that no one else has delays `ready` by minutes

- Ids: K44
- Status: open
- Found by: a model developer, as what is left of [an earlier bug](liar-drips-a-batch.md)
- Test: [`BackfillTest.norIsOneWaitedForWhenAllTheOthersHaveDenied`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), marked as expected to fail
- Exposed: a validator that fills a gap which every other peer has pruned, while a member lies. It votes and serves meanwhile
- Meanwhile: wait, and remove the member that the log then names

**Cause.** A batch has up to 64 parts, which can be checked only together, and each may take nearly a timeout. A liar can also hold up the slow search for a gap that was given up, which delays nothing else.

**Why no format can fix it.** Any member may keep every receipt, and so may a liar. Take two runs in which all other peers have pruned a gap.
In one, an honest peer has it and sends it over the slowest link that we allow. In the other, a liar sends the same true bytes at the same times. Every size, hash and signature is the same, so the validator acts alike in both.
It is promised that replacing disks in turn, waiting for `ready`, loses no receipt. So it must wait in the first run, and therefore waits in the second, for as long as that link takes.
[`BackfillTest.butIsWaitedForIfNoOneElseHasThem`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) runs that liar: each part is checked as it comes, and 40 heights still take over a minute.

**A first argument fell short.** It said that junk cannot be told from a large record before its last part. A model reviewer found that certified sizes, or hashes of parts, could tell. They would only make the liar keep its receipts.

**What failed.** We gave a batch only 10 s once the others' denials showed its height to be pruned. The expected failure still failed, and [`BackfillTest.aLargeRecordStillComesFromASlowSoleHolderThatHasGivenWay`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) gave up receipts that an honest peer was sending. So it was undone.

**Kept open,** since the argument covers a liar who sends true bytes, and the test sends junk. Certified hashes of parts would stop that one, but need new checkpoints, and would not lower the worst wait.
