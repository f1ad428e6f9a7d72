# After a restart of nearly all as an epoch ends, the wait for silent validators came twice

- Ids: `record6/doubt-waited-twice`, K65
- Status: fixed
- Found by: a model tester, on four validators with one down
- Test: [`HandoverCrashTest.aRestartOfNearlyAllAsAnEpochEndsWaitsOnceForTheSilent`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)

**How it shows.** The three were killed as the epoch ended. The first receipt came 26 and 28 s after their restart, against 14 s with no handover. The simulator's silence is 21 s.

**Cause.** They wait 12 s for the silent member, vote from their logs, and finish the last cut. That cut is now over 10 s old, so the next epoch does not count as just begun, and they wait 10 s again.

**Why the second must stay.** The first wait cannot stand in for the second. Links join only validators of one epoch, so a peer that saw votes in the next epoch cannot answer an ask in the old one.
Three disk images from just before the handover see exactly what these three see. The second wait is the only time in which that peer can show them up.

**What failed.** Counting an epoch as just begun for 30 s. This bug's test then passed, but three old images certified a second result for the next epoch's first height, although the fourth validator would have answered within 5 s.
`HandoverCrashTest.oldImagesThatRepeatAHandoverWaitAgainForOneWhoSawTheirLaterVotes` shows that, and guards the wait. Carrying the first wait's trust into the next epoch would drop the same wait.

**Also failed.** Letting a [trace](../trusting-a-disk.md#machines-that-stayed-up) from the epoch before vouch for an empty vote log. This bug's test passed, and the old images forked again: by outwaiting the silent in the old epoch they write just such a trace.

**Fix.** Drop the first wait. A checkpoint follows from final cuts, so its vote is true however old the disk. In a stall, a disk that is not lost signs the last one without waiting, and waits in the new epoch, where a peer that knows better can answer.
The guard story demanded the first wait too. It now demands 9 s of the second, in place of 5.

**Cost.** None.
