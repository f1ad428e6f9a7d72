# Accounts could come to own only each other, and were locked

- Ids: none
- Status: fixed
- Found by: model testers, trying other inputs of a fixed kind
- Test: [`OwnerCirclesTest`](../../ledger/state/src/test/java/tollgate/state/OwnerCirclesTest.java)

**Seen.** Two accounts owned each other, and each had one more owner. Each dropped that owner in the same cut. Both changes ran, and no key could sign for either again.
Longer rings did the same, and so did two handovers or two recoveries in one cut. A ring of over 32 accounts closed even with one change in each cut.

**Cause.** The search for a key read the state before the cut. And it took whatever lay past 32 accounts to have its keys.

**Fix.** A change is judged when it runs, by the records as the changes before it have left them. It faults as `no-right` unless the search *finds* enough keys. [The journal](../replacing-keys.md#circles) has the argument, and the other options.
