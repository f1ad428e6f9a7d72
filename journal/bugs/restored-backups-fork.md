# Restored backups vote twice, and fork history

- Ids: N10, `break-saved/chmod-stops-resume`, `break-saved/old-backup-not-noticed`, `break-saved/recovery-stalls-on-moved-disk`
- Status: fixed
- Found by: a model tester
- Test: [`RecoveryTest.disksThatAreKnownToBeCopiesNeverOutwaitThePeerThatKnowsBetter`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java), [`DataFolderTest.onlyARestoredFolderIsACopyAndOnlyUntilItIsTrusted`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**How it showed.** Two of four were restored with their marks. With a third, which had been away, they waited out the fourth for 12 s, and began a second branch.

**Cause.** In a stall a validator votes from its log after that wait, so that a power cut needs no operator. It could not tell a restored folder from a crashed one.

**Fix.** It now can, if files were copied. No tool sets a file's time of birth. Each run leaves an empty file in the store that is named after its own, so a copy of it has the wrong name.
A store of an earlier release has no such file, and counts as a copy [by other signs](restored-copy-unnoticed.md).
The verdict stays in the file `copied` until the validator has voted. Meanwhile no wait stands in for silent peers: it votes past its fence, or once all have answered, or more are ready than a quorum can leave out.
A recovery ignores the verdict, since its operators name the disks that count.

**Cost.** If folders were moved by copying, and the network is stalled with a member gone for good, an operator must delete `copied`.

**A first version used the time of the last change,** and a model tester broke it three ways. `chmod -R` made a folder a copy, so a power cut could need an operator. A backup of 0.4.0, or of the store alone, went unnoticed after `cp -r`.
And a moved survivor stalled the epoch after its recovery, since the verdict lasted until it was ready.

[A restored image of the device](restored-images-fork.md) remains.
