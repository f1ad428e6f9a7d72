# A timer for the past fires some cuts late beside a long run

- Ids: K41
- Status: open
- Found by: a model tester, as a lead
- Test: [`DeadlineTest.aTimerForThePastFiresInTheNextCutBesideALongRun`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java)
- Exposed: timers and deadlines, by up to about 0.2 s, while a long run takes large steps
- Meanwhile: nothing is lost or reordered; do not rely on the very next cut

**How it shows.** Such a timer fires 2 to 4 cuts later, and not in the next.

**Cause.** Long runs borrow what timers leave of their bucket. A step that cannot be divided overruns it, and timers then wait for the refill: up to 0.2 s.

**What failed.** We charged the overrun to the long runs' own bucket, and let them borrow only what is more than they owe. Counting what they owe for the present cut too made a search pass one term in a cut, under a test's tiny budget.
Without that the test here passed, but two cases of `HeavyTermsTest.aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit` failed: one cut took 12.9 million ticks, against 12 million. The bound on a cut matters more, so the change was left out.
