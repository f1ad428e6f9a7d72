# A TypeScript backend that follows thousands of idle purses stops paying

- Ids: `break-clients/ts-followers-starve-backend`
- Status: open
- Found by: a model tester
- Test: none yet
- Exposed: one TypeScript process with some thousands of `events` followers
- Meanwhile: spread followers over processes, and pay from one that has none

**How it showed.** With 3,000 followers a payment took up to 3.7 s. With 5,000 none ended in 45 s, and the process took a core and all its descriptors. The package of 0.4.0 carried 8,000.

**Cause,** from the code; it was not profiled. It came with the fix that keeps one validator from hiding or repeating a receipt. A follower was one idle stream, and now polls two validators every 10 s, each after a status request of its own.
Once the process lags, each read takes that for slow validators and asks more of them. The status requests are paid from the validators' budget for health checks.

**Not yet tried.** One status request for all followers of a validator, a limit on the reads under way that payments do not share, and no hedging while the process itself lags.
The earlier fix stays, since a repeated or hidden payment is worse.
