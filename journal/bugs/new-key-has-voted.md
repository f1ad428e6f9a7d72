# `format` says that a new key has voted

- Ids: `ops6/new-key-has-voted`
- Status: fixed
- Found by: a model tester
- Test: [`FoundingCommandsTest.aNewKeyIsFormattedAtThePathOfOneThatHasLeft`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`VoteMarkTest.onlyAWholeMarkOfAnEpochWithoutTheKeyIsAnothers`](../../network/node/src/test/java/tollgate/node/config/VoteMarkTest.java)

**How it showed.** A key was rotated, and the new one put at the old one's path. `format` refused it, and advised a start without formatting. It then counted as a lost disk, and with one other member down the network stalled.

**Cause.** `KEY.voted` names the network, and by its file name the epoch, but not the key.

**Fix.** A validator runs only in an epoch in which its key has a seat. So a mark of an epoch in which the network file gives this key none is another key's, and is passed over, whichever release wrote it.
A torn mark, and one of an epoch past the network file's, still refuse. `devnet up` goes by the same rule. No format changes.

**Not taken.** Naming the key in the mark: release 0.4.0 could not read it, older marks would stay in doubt, and a key that ran at the path in between would erase the first one's mark.

**Limit.** If both keys had a seat in one epoch, its mark may be of either, and `format` refuses. The message now says "a key at this path", and that a key which has never run can take another file name.
