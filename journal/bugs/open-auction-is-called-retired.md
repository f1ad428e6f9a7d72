# Bids were refused for good by an auction that then went on

- Ids: `open-auction-is-called-retired`
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.aBidAfterTheFirstCloseWaitsForOneThatPutsItOff`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** While a bid that put the end off was queued, a later one was refused as `import-retired`.

**Cause.** The merge went by the end as it stood.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) refuse a call only once nothing before it can move the end. Reads still go by the end as it stands.
