# A door could take a copy of a delayed deployment for a new one

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`GlimpseTest.oneThatWaitsInTheLedgerIsNotNew`](../../ledger/state/src/test/java/tollgate/state/GlimpseTest.java)

**How it could show.** After a restart, a copy of a deployment that waits in the ledger could be told `busy` or `short-of-funds`, though it was pending and might still run. No release had it.

**Cause.** [The door's quick check](../door-without-the-ledger.md) knew the judged ids, and left the delayed ones to the door's own memory of recent cuts.

**Fix.** It has the delayed ids too. There are under 256 whenever it is used.
