# A full ledger turns away two things that need no room

- Ids: `ledger/full-ledger-aborts-a-call-that-adds-nothing`, `ledger/full-ledger-refuses-a-purse-held-in-a-service`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: [`ServiceCallsTest.aFullLedgerPaysAPurseWhoseTokensAreAllInAService`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java), for the first
- Exposed: users of services, while the ledger is at its capacity. Nothing is lost but fuel
- Meanwhile: keep a token in the purse, and raise the capacity before the ledger fills

**Seen.** A plain payment to a purse of the genesis was refused as `no-room`, while all its tokens were in a vault. An escrow's release aborted as `no-room`, though it closed one account of an asset and opened one.

**Cause.** `Placeholders.isOpenWhileEmpty` asks only what plain terms hold. `Accounts.growthUnits` counts the accounts that a call opens, and not those that it empties, which close after the cut's last call.

**Not tried yet.** Each needs a gate. A later call of the same cut can release the held tokens, or fill the emptied account, so the merge and the run must be made to agree.
