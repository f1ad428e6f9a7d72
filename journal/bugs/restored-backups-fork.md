# Restored backups vote twice, and fork history

- Ids: N10
- Status: fixed
- Found by: a model tester
- Test: [`RecoveryTest.disksThatAreKnownToBeCopiesNeverOutwaitThePeerThatKnowsBetter`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java), [`DataFolderTest.aRestoredFolderIsACopyUntilThatIsCleared`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**How it showed.** Two of four were restored with their marks. With a third, which had been away, they waited out the fourth for 12 s, and began a second branch.

**Cause.** In a stall a validator votes from its log after that wait, so that a power cut needs no operator. It could not tell a restored folder from a crashed one.

**Fix.** It now can, if files were copied. No tool sets a file's change time. The folder notes that of its stamp, which every copy alters, and a vote log that was laid over the original has changed later than it was written.
The verdict stays in the file `copied` until the validator is ready. Meanwhile no wait stands in for silent peers: it votes past its fence, or once all have answered, or more are ready than a quorum can leave out.
A recovery ignores the verdict, since its operators name the disks that count.

**Cost.** If a third or more were moved by copying, or had their owner changed, and the network is stalled with a member gone for good, an operator must delete `copied`.

[A restored image of the device](restored-images-fork.md) remains.
