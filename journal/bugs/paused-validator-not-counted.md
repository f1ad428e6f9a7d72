# A paused validator was not counted as out

- Ids: `promises/paused-not-out`
- Status: fixed
- Found by: a model tester, on real validators
- Test: [`WhoIsOutTest.atWhateverMomentItIsPaused`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java)

**How it showed.** One of four was paused for 150 s. Another gave `tollgate_validators_out` as 0 for the first 100 s, until its link timed out. When it came to lead, the alert that no vote is to spare was called off.

**Cause.** A peer was silent if nothing had come from it since the oldest poll that it had not answered. A frame that was on its way as that poll set out made this false for good. It takes a long link: the simulator shows it with the four regions' delays, and not without.

**Fix.** A peer is silent if a poll has gone unanswered for 3 s, and nothing has come from it in the last 3 s. Only the metric reads this.
