# A long run acts at the time when it began, on what it learnt later

- Ids: `programs/sealed-auction-late-bid`, `programs/known-N58-countdown-runs-out`, N58
- Status: fixed
- Found by: a model tester
- Test: [`RightPartyTest.aRunThatIsCarriedIsToldThePresent`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** A bidder sealed a bid after the others were opened. A stranger's long run used up a loop's countdown, and the carrier went unpaid.

**Cause.** `now()` was the time at which the run began, however many later messages it had taken.

**Fix.** Under rules 5, `now()` and `height()` are those of the cut in which the code runs. They never go back, which is what countdowns rest on.

**What failed.** Keeping the old time for prompt runs was weighed. But a jam can carry one for seconds, and it can learn even from a message that is missing, so no test on what it takes would do.

**Cost.** In a jam, a call that was accepted just before a time can read a `now()` just after it. Timers and `until` still go by acceptance.
