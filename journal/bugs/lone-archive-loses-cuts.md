# A lone archive that was away for two minutes lost deployments

- Ids: K10
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`LastCopyTest.soDoesOneThatNoValidatorLists`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java), [`LastCopyTest.soDoesOneWhoseFolderWasCopiedToAnotherThatKeptUp`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java), [`CutHoldTest`](../../network/validator/src/test/java/tollgate/validator/feed/CutHoldTest.java)

**Seen.** A lone archive that is away over about two minutes loses those deployments for good.

**Cause.** Validators keep cuts only briefly, so no one else has them. See [journal/bugs/voting-archive-keeps-its-gaps.md](voting-archive-keeps-its-gaps.md), [network/README.md](../../network/README.md), [CHANGELOG.md](../../CHANGELOG.md).

**Fix.** A source [holds up to 1 GiB of cuts](../holding-cuts.md) for any archive that is away or has a gap, through its own restarts too. It needs no setting.
A follower's key now picks its eight validators. It drew them anew at each start, so in a large committee it would not have come back to those that held its cuts.

**A first fix fell short.** It held cuts only for listed archives, and took two archives on copies of one folder for one.

**So did the second,** as a model tester showed. A stranger's hold could make a small disk short, which pruned receipts older than the hour. Holds now end a quarter of the reserve before that (`SmallDiskTest.aHoldEndsBeforeItMakesTheDiskShortAndCostsOldReceipts`).
And a copy that started before its original took the hold. A hold is now bound to the folder's path and inode, and [to what a disk's image does not repeat](image-takes-an-archives-hold.md).

**Cost.** Anyone can make a validator keep about 1 GiB more of cuts, which it reads at its next start. A short disk prunes them at once.

**Limits.** [Cuts that everyone has pruned](pruned-cuts-cannot-be-replayed.md) stay lost.

**A tester's script relied on this bug.** That of `followers/fetched-cuts-never-written` kills an archive and waits for the validator to prune its cuts, which now takes 1 GiB. It runs as before if the validator is stopped, its `hold-*` files are deleted, and it is started again, and if it [waits for `filling`](archive-gives-up-on-a-named-source.md). It then passes.
Six tests of `LastCopyTest` likewise have their archive ask for no hold, and assert what they did.
