# A junk committee change stops all of a validator's reads for 2 s

- Ids: `api/junk-changes-stop-all-reads`
- Status: open
- Found by: a model tester, on real processes
- Test: none yet

**Seen.** After 30 requests of 512 KiB of zeros to `POST /v1/committee-changes`, balances took 2 to 4 s for a minute, and the last 21 s.

**Cause.** By reading, `CommitteeRoutes` charges 1 µs a byte to the budget of all reads before it decodes, and never gives it back. In `FairQueue`, no cheap read overtakes the last third of a crowd.

**Fix.** None yet.
