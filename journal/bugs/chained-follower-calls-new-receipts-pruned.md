# A follower of a follower calls heights of seconds ago pruned

- Ids: `chained-follower-calls-new-receipts-pruned`
- Status: fixed in 0.9.0
- Found by: a model tester's lead, on 0.8.0
- Test: [`ChainedFollowersTest`](../../tools/sim/src/test/java/tollgate/sim/stories/ChainedFollowersTest.java), [`DenialsTest.followersWaitForASourceThatSeeksUnlessTheyWaitInACircle`](../../clients/java/src/test/java/tollgate/client/DenialsTest.java)

**Seen.** In the simulator, followers in a row gave up receipts that the first of them was still fetching, and called themselves ready. They would then answer `pruned`. It has not been shown on real processes.

**Cause.** "I am seeking it too" counted as a denial. Among members that is sound, since all ask each other, and it is needed, since all may seek at once. But a follower's source has sources of its own.

**Fix.** To a follower that word now means "not yet". Followers that name each other would then wait for ever. So one whose sources all lack the height says through how many others it waits: one more than the least that it has heard. In a circle that count rises with each round, and at 6 it is a denial.

We did not wait for a fixed time. A source can rightly seek for as long as a validator is down, and a circle would wait out all of that time.

**Left.** The seventh follower in a row still gives up early. A follower of 0.8.0 takes a count for `behind`. So if it and a newer one name each other, and both find a gap that no one can fill, neither is ready until it is upgraded.
