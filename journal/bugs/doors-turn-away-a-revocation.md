# Doors turned a revocation away in a full ledger, or behind its own payer

- Ids: `full-ledger-turns-away-a-revocation`, K33
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.aPayerWhosePlacesAreAllTakenCanStillChangeItsKeys`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** In a ledger that was 98% full, no validator took a revocation that two owners had signed. A stolen key that filled its account's 256 places kept one out too.

**Cause.** A file that awaits a signer has a long window, whose id takes room. Changes of keys were no exception to either limit.

**Fix.** Doors take a change that adds nothing to its account's record however full the ledger is, and one change of each account however much its payer has queued. Such ids can pass the capacity, each for its whole deposit. Keeping no id was rejected, since a change that faults could then run twice. A stolen key still uses up its account's share at the doors.
