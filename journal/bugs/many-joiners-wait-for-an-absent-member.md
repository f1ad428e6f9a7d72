# A change that brings in many joiners stalls while a member is down, unless they were given `--format`

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RestoredDisksTest.norDoThreeThatFormattedThemselves`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java). [`ChallengeTest`](../../network/validator/src/test/java/tollgate/validator/epoch/ChallengeTest.java) and [`RestoredDisksTest.restoredJoinersWaitThoughAMemberOfTheEndedEpochIsStillInOffice`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) keep the fork shut

**Seen.** One founder added three joiners, of which one was down. No receipt came until `resume`. 0.6.0 goes on by itself. The tester needed a joiner's first start to fail, but since [the fix of a fork](slow-clock-gives-a-restored-joiner-a-token.md) it happens without that.

**Cause.** A joiner that formatted itself cannot tell that it is no restored backup, so it has no launch token. It waits as a restart does: for over a third of the new committee to be ready, or for nine-tenths to answer.

**What failed.** Issuing the token once the follower was ready, which forked. Doing so at every start would widen that fork to any follower's image.

**Fix.** A follower that could join has a quorum of its epoch [sign a fresh nonce](../trusting-a-disk.md#a-joiners-challenge). That shows with no clock that its key has no seat yet, so it enters as a member that stays does.

**Cost.** One request to each member for each start of such a follower, repeated each second until a quorum has signed. Members of 0.6.0 do not answer.

A joiner whose process starts only after the epoch's last cut can show nothing, and looks just like its restored image. Unless it is given `--format`, it counts as [a restart](restart-of-many-needs-resume.md).
