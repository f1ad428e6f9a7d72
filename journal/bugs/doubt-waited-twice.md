# After a restart of nearly all as an epoch ends, the wait for silent validators comes twice

- Ids: `record6/doubt-waited-twice`, K65
- Status: open
- Found by: a model tester, on four validators with one down
- Test: [`HandoverCrashTest.aRestartOfNearlyAllAsAnEpochEndsWaitsOnceForTheSilent`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)
- Exposed: networks with `outwaitSilence` in which nearly all restart during a handover, while a member stays silent. Voting resumes after about 22 s instead of 12. Nothing is lost
- Meanwhile: start the silent member, which ends either wait, and change the committee when all are up

**How it shows.** The three were killed as the epoch ended. The first receipt came 26 and 28 s after their restart, against 14 s with no handover. The simulator's silence is 21 s.

**Cause.** They wait 12 s for the silent member, vote from their logs, and finish the last cut. That cut is now over 10 s old, so the next epoch does not count as just begun, and they wait 10 s again.

**Why it stays.** The first wait cannot stand in for the second. Links join only validators of one epoch, so a peer that saw votes in the next epoch cannot answer an ask in the old one.
Three disk images from just before the handover see exactly what these three see. The second wait is the only time in which that peer can show them up.

**What failed.** Counting an epoch as just begun for 30 s. This bug's test then passed, but three old images certified a second result for the next epoch's first height, although the fourth validator would have answered within 5 s.
`HandoverCrashTest.oldImagesThatRepeatAHandoverWaitAgainForOneWhoSawTheirLaterVotes` shows that, and guards the wait. Carrying the first wait's trust into the next epoch would drop the same wait.

**Not tried.** Having the first wait also ask every member's API for its epoch, so that silence there covers both. That is a new rule on which safety would rest, to gain 10 s.

Changing the committee inside the process does not touch this. The two stories cannot both pass as they stand: one wants under 15 s, and the other, which looks the same from inside, wants 10 s in the old epoch and 5 s in the new.
The wait to drop is the first. A checkpoint's vote can never conflict, so a doubted disk could sign the last one at once, and wait only in the new epoch. That needs a new rule for voting, and a new guard story.

**Also failed.** Letting a [trace](../trusting-a-disk.md#machines-that-stayed-up) from the epoch before vouch for an empty vote log. This bug's test passed, and the old images forked again: by outwaiting the silent in the old epoch they write just such a trace.
