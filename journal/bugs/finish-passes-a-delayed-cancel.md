# Delayed calls on an account's purse hold its cancel or revocation off

- Ids: `finish-passes-a-delayed-cancel`, `revocation-waits-behind-delayed-calls`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`RecoveryTest.delayedCallsOnItsPurseDoNotHoldACancelOff`](../../ledger/state/src/test/java/tollgate/state/RecoveryTest.java)

**Seen.** A limited key sent bids that each drew the whole purse, and aborted. The owner's change of keys was refused as `queue-full`, or expired. A guardian's `finish` passed a cancel that was final 4 s early. No queue was needed.

**Cause.** The merge judges the delayed first, so one of them had reserved the purse in every cut. [The last fix](cancel-waits-for-funds-outside-its-line.md) covered only a cut with a queue.

**Fix.** The merge judges an account's own changes before all else, as far as their purses cover them. That replaces the count of what it had accepted before them. They still run in their turn, so a crowd of them cannot starve the queue.

**Left.** A change whose purse is really short, as when a long run holds it, still waits with no place. Another purse can pay.
