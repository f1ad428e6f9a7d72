# TypeScript gave up honest pages while it verified them

- Ids: `break-clients/full-page-never-verifies`, `break-clients/busy-follower-skips-archive`
- Status: fixed
- Found by: a model tester, on seven validators with no fault
- Test: [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** A page of 200 ended `unreachable`, and twelve followers that were 50 receipts behind got none in 100 s. Worse, 24 followers from `0.0` took the one archive to be down, and skipped all that it had sent them.

**Cause.** A regression, never released. [The fix for long pages](liar-freezes-typescript.md) let other work go on between a page's items, and so the read's timers too. The client's own pairings counted as the validator's slowness: it asked more validators, checked their pages as well, and threw all away at the timeout.

**Fix.** A read's timers stand still while one of its pages is being checked (`Timers`). All pages share one queue (`inTurn`), so the process goes on after each pairing, however many are open.

**Cost.** A read can take longer than its patience, by the time that checking takes, as in 0.4.0.
