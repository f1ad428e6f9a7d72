# A timer for the past fired some cuts late beside a long run

- Ids: K41
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`DeadlineTest.aTimerForThePastFiresInTheNextCutBesideALongRun`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java)

**How it shows.** Such a timer fired 2 to 4 cuts later, and not in the next.

**Cause.** Long runs borrow what timers leave of their bucket. A step that cannot be divided overruns it, and timers then wait for the refill: up to 0.2 s.

**What failed.** We charged the overrun to the long runs' own bucket, and let them borrow only what is more than they owe. Counting what they owe for the present cut too made a search pass one term in a cut, under a test's tiny budget.
Without that the test here passed, but two cases of `HeavyTermsTest.aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit` failed: one cut took 12.9 million ticks, against 12 million. The bound on a cut matters more, so the change was left out.

**Fix.** Under rules 7 timers get one slice at the start of each cut, even if their bucket is overdrawn. It is charged to that bucket, and stops at an overdraft of three activations, so their work in a second is bounded as before. Both tests pass. A step that [files thousands of names](filing-names-cannot-stop.md) can overdraw it further.

**Cost.** A cut can take one slice more, which is under 3% of a full one.
