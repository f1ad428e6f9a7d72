# One old balance took the last payments out of a day's statement

- Ids: `one-follower-cuts-a-statement-short`
- Status: fixed
- Found by: a model tester
- Test: [`PaymentReportsTest.anOldBalanceDoesNotShortenAPeriodThatIsOver`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java)

**Seen.** A follower repeated a balance that was a few seconds old. A statement made just after midnight ended before a payment of 70,000, and exited with 0. The next day's lacked it too.

**Cause.** The statement took "now" from one balance, which may be 30 s old.

**Fix.** If the period is over by the clock, it asks for later heights until one is past its end, or fails. The JSON has `endMs`.
