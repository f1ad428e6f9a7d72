# A full ledger locks a safe that needs many votes, and ways out are not paid for

- Ids: K10, `K10-full-ledger-locks-a-safe`, `unpaid-ways-out-fill-the-ledger`
- Status: open
- Found by: a model tester, on 0.8.0
- Test: [`FullLedgerTest.norOneThatNeedsSixVotes`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java) is expected to fail
- Meanwhile: keep money in a service whose rows are made at its start

**Seen.** In a ledger that a stranger had filled, a safe took four of its six votes, and its pot stayed locked. Small programs that publish a name filled a ledger for 14% of the supply, and not 32%.

**Cause.** Each such program reserves 2 KiB as its way out. That has no deposit, and is never refilled.

**To try.** Add those units to the program's deposit, refill them from what the contract frees, and let anyone pay for more. No attempt has been made yet.
