# A guardian took an account although its cancel was final in time

- Ids: `recovery-overtakes-a-final-cancel`
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.aFinishStaysBehindACancelThatWasFinalInTime`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** Strangers' calls had an owner's cancel queued. A later `finish` ran first, and the cancel was then refused. A stolen key's payments could pass a queued revocation in the same way.

**Cause.** A change of keys held nothing back.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) give each account a line. Whatever is signed for it, or rests on it as an owner or guardian, waits for an earlier cut's change, and is then checked again.
