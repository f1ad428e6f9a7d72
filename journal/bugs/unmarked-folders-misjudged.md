# A slow copy of a running 0.4.0 validator goes unnoticed, and a folder made under a fast clock seems a copy

- Ids: `break-saved7/fast-clock-upgrade-seems-copied`
- Status: fixed
- Found by: a model tester, who showed the fast clock on processes. The slow copy was found by reading
- Test: [`DataFolderTest.anEarlierReleasesFolderIsNeitherCalledACopyNorKnownToBeNone`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java), [`RunbooksTest.aFolderFromBeforeTheMarksIsNoSurvivorUntilItsOperatorVouchesForIt`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Cause.** Earlier releases noted no birth, so a copy was guessed from times. One rule wants all files born after the last cut that was voted for, and the other wants each log written within 250 ms.
A slow copy, without times, of a validator that goes on voting meets neither. A folder whose files were born under a fast clock meets the first.

**No rule on times can be right.** A folder that was made under a clock two hours fast has files born two hours after its last cut, and written over some time. So has a slow copy of a backup that is two hours old.
This bug's two tests asked for opposite verdicts on such folders, so only a threshold between their particular numbers could have passed both.

**Fix.** The guess is deleted, and nothing relies on it. An unmarked folder is not called a copy, and [waits for nine-tenths](../trusting-a-disk.md) like any other. The two things that trust a folder for being no copy now need its mark:
`outwaitSilence` does not hold without it, and `committee recover` wants the operator's word.

**Rejected.** Comparing with the oldest cut in the vote log, which would take more honest folders for copies, such as one that was wiped in a stall.
