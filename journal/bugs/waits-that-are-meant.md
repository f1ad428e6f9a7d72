# Two leads on archives and addresses were no bugs

- Ids: none
- Status: not a bug
- Found by: model testers, by reading
- Test: [`SettledGapTest.oneThatIsMadeAnArchiveWaitsForAMemberThatIsAway`](../../tools/sim/src/test/java/tollgate/sim/stories/SettledGapTest.java), [`MovedValidatorsTest.anEditOfAFileThatIsBehindItsDataFolderHolds`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java), [`MovedValidatorsTest.anEditEndsWithTheFirstChangeThatListsItsValidatorOtherwise`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java)

**An archive with a gap is never ready while a member is gone for good.** That is so. The member may hold the only copy, no validator can tell that it is gone and not away, and `ready` tells operators that they may discard disks.
The archive votes and serves meanwhile. Removing the member from the committee says that it is gone, and ends the wait ten minutes later.

**An edit of `addresses` in a file that is an epoch behind is ignored.** It holds, unless one of the handovers that the file lacks lists that validator otherwise. Then the same files could mean an edit that came before that change, which must give way to it.
So the certified address wins, and the runbook says to run `committee follow` before an edit.
