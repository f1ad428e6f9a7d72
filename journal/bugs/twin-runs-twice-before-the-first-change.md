# Twins both run if the account has no record yet

- Ids: `twin-runs-twice-before-the-first-change`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`BareIdsTest.twinsRunOnceThoughTheKeysHaveNeverChanged`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java)

**Seen.** An app signed a payment as the account that a first change would leave, which listed the first key as its owner. The change never landed. The payment was built again with the plain key, and both ran.

**Cause.** The first [claimed the bare id](twins-both-run.md) by a mark, and no one reads marks for signers that have no record.

**Fix.** Under rules 9, a deployment that lists owners and is no change of keys is not authorized while none of its signers has a record.

**Rejected.** To read the marks would cost every plain payment a look-up. To mark the bare id itself as judged would drop the second with no receipt.
