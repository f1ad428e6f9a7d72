# A change of keys waits for the thief's queued call

- Ids: `revocation-waits-for-the-thiefs-earmark`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`EarmarksTest.aChangeOfKeysStopsACallThatHasEarmarkedTheWholePurse`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A thief queued a call that drew a whole purse. The owner's change of keys was final 20 cuts before that call's turn. It waited, the theft ran, and the change was refused as `short-of-funds`.

**Cause.** The change's few tokens were [earmarked](payments-pass-queued-calls.md) for the very call that it would revoke.

**Fix.** Earmarks do not bind a change of keys, or a cancel of a recovery, that one of the account's own purses pays for: not in the merge, not for its place, and not for the deposit of a long window. A sender gains nothing by that, since it could always stop its queued calls by a change of keys. A sponsor's earmarks still bind.
