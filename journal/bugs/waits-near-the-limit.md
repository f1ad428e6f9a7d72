# Near or past its limit the network turns honest deployments away, and recovers slowly

- Ids: N27, N38, N39
- Status: open
- Found by: a model developer, on real validators
- Test: [`CommitteeTest.waitsAreAsUsualFiveSecondsAfterABurst`](../../network/validator/src/test/java/tollgate/validator/door/CommitteeTest.java), for N38
- Exposed: networks that run near their capacity, or start cold on a large ledger
- Meanwhile: raise the load gradually, keep capacity to spare, and send again what was turned away

| Case | Seen | Cause |
|---|---|---|
| The peak, on 20 million purses and a million auctions (N27) | A p99 of 11 to 29 s for the first five minutes, and up to 1,012 deployments unserved | Not confirmed |
| A burst past the limit (N38) | Waits take 8 s or more to recover, and calls to auctions that were shed wait 30 s | Retries, and calls that are bound to fail |
| The whole mix, or a ledger that is filling (N39) | About 2,000 unserved in a run, before the later changes to admission | Not confirmed |

None was measured again for this release, or worked on. Each depends on real cores and disks running short, which the simulator of whole validators does not model.
