# A change that brings in many joiners stalls while a member is down, unless they were given `--format`

- Ids: none
- Status: open
- Found by: a model tester, on real processes
- Test: [`RestoredDisksTest.norDoThreeThatFormattedThemselves`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)
- Meanwhile: give each joiner `--format` at its first `follow`, or `resume` those that wait

**Seen.** One founder added three joiners, of which one was down. No receipt came until `resume`. 0.6.0 goes on by itself. The tester needed a joiner's first start to fail, but since [the fix of a fork](slow-clock-gives-a-restored-joiner-a-token.md) it happens without that.

**Cause.** A joiner that formatted itself cannot tell that it is no restored backup, so it has no launch token. It waits as a restart does: for over a third of the new committee to be ready, or for nine-tenths to answer.

**What failed.** Issuing the token once the follower was ready, which forked. Doing so at every start would widen that fork to any follower's image.

**Left to try.** A follower could have a quorum of its epoch answer a fresh nonce. That would show with no clock that its key has no seat yet.
