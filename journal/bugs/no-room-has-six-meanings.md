# Five other refusals are tagged `no-room`

- Ids: none
- Status: fixed
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`NoRoomTest.aCeilingIsNotTakenForAFullLedger`](../../ledger/state/src/test/java/tollgate/state/NoRoomTest.java), and one assertion in the tests of each other reason

**Seen.** In an empty ledger, a deployment whose ceiling is too low is refused as `no-room`. An allowance, a revoked key, a slow call and crowded open names have the same tag, so a program cannot tell whether to wait.

**Cause.** The clients of 0.7.0 reject a tag that they do not know.

**Fix.** Such a refusal has a `reason` in the API and in both libraries. It is read from the opening words of the text, which the rules fix, so it holds for old receipts too.

**Rejected.** New tags, or new values of `code`, would break the clients and programs of 0.8.0.
