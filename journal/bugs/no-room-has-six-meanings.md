# Five other refusals are tagged `no-room`

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`NoRoomTest.aCeilingIsNotTakenForAFullLedger`](../../ledger/state/src/test/java/tollgate/state/NoRoomTest.java) is expected to fail
- Meanwhile: read the refusal's text

**Seen.** In an empty ledger, a deployment whose ceiling is too low is refused as `no-room`. An allowance, a revoked key, a slow call and crowded open names have the same tag, so a program cannot tell whether to wait.

**Cause.** The clients of 0.7.0 reject a tag that they do not know.

**To try.** Put a fixed code at the start of the text, and have the libraries show it. Let them accept unknown tags from now on.
