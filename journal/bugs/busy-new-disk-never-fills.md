# Under load, a new disk fills no faster than history is made

- Ids: `busy-new-disk-never-fills`
- Status: fixed
- Found by: a run on 300 validators, and a model tester
- Test: [`BackfillTest.heightsOfAFullLoadComeFromAfarFourTimesAsFastAsTheyAreMadeAndOnlyOnce`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`LackedCutsTest.aBusyNewDiskIsReadySoonAfterItServes`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java)

**Seen.** None of 75 new disks was `ready` while the load ran, and they took 80 s more once it had ended, whatever their machines' speed. Since a new disk also waits for its cuts, two to four minutes of history took 93 to 124 s.

**Cause.** Round trips and rests, and not CPU. A validator that was over half busy asked for one batch of receipts at a time, which is two heights at full load. Cuts always came one page at a time, and a busy one rested 19 times as long as each took.

**Fix.** [Many pages at once](../returns-at-full-load.md#filling), for as long as the validator stays level with the quorum.
