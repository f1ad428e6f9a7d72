# A junk committee change stops all of a validator's reads for 2 s

- Ids: `api/junk-changes-stop-all-reads`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`ApiTest.junkIsNotChargedAsAChangeOfCommittee`](../../network/api/src/test/java/tollgate/api/ApiTest.java)

**Seen.** After 30 requests of 512 KiB of zeros to `POST /v1/committee-changes`, balances took 2 to 4 s for a minute, and the last 21 s.

**Cause.** By reading, `CommitteeRoutes` charges 1 µs a byte to the budget of all reads before it decodes, and never gives it back. In `FairQueue`, no cheap read overtakes the last third of a crowd.

**Fix.** A change is decoded before its signatures are charged for. That alone would have let well-formed junk do the same, so the check has a budget of its own, which no read shares.

**Cost.** A change is decoded twice. Strangers can use another 10% of a core, and can delay other changes.
