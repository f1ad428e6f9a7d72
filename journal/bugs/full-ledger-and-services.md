# A full ledger turns away two things that need no room

- Ids: `ledger/full-ledger-aborts-a-call-that-adds-nothing`, `ledger/full-ledger-refuses-a-purse-held-in-a-service`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ServiceCallsTest.aFullLedgerPaysAPurseWhoseTokensAreAllInAService`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java), and `AssetsTest.aFullLedgerRunsACallThatEmptiesAsManyAccountsAsItOpens`

**Seen.** A plain payment to a purse of the genesis was refused as `no-room`, while all its tokens were in a vault. An escrow's release aborted as `no-room`, though it closed one account of an asset and opened one.

**Cause.** `Placeholders.isOpenWhileEmpty` asks only what plain terms hold. `Accounts.growthUnits` counts the accounts that a call opens, and not those that it empties, which close after the cut's last call.

**Fix.** Under rules 7 [what services hold keeps a purse open](purse-keeps-its-own-deposit.md). A call's growth counts the accounts that it empties, and those that it fills again after an earlier call of the cut emptied them. Without the second, pairs of calls would pass the capacity.

**Cost.** A purse of tokens that a call empties still makes no room: the merge may have accepted a plain payment to it, which must not fault.
