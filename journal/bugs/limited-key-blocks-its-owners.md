# A stolen limited key shut its account's owners out

- Ids: none
- Status: fixed
- Found by: a model tester, before any release had limited keys
- Test: [`LimitedKeysTest.itNeverWaitsForAnImportInItsOwnersPlaces`](../../ledger/state/src/test/java/tollgate/state/LimitedKeysTest.java)

**Seen.** A key with an allowance of 100 sent 512 allowed payments, each with an unused import that was pinned to nothing. They waited 30 s at no charge, and filled the account's places among the delayed and in the queue. Doors then turned away all that the account paid for: an owner's call took 21 s, and 0.17 s without them.

**Fix.** A limited key's deployment never waits for an import, and has none that it does not call.
