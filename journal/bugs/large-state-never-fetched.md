# A lost disk never comes back once the state is over 1 GiB for each peer

- Ids: `storage/large-state-never-fetched`
- Status: fixed
- Found by: a model tester
- Test: [`PeersTest.aPeerIsServedHoweverMuchItHasHad`](../../network/validator/src/test/java/tollgate/validator/peers/PeersTest.java), [`SlowFetchTest.aFetchThatEveryServerInterruptsKeepsWhatItHasGot`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java), [`DiskTest.aLoaderGoesOnFromTheChunksOfUnfinishedOnes`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java)

**How it showed.** With 3.3 GiB of state, it fetched 3 GiB, threw them away, and tried again every 4 s.

**Cause.** A server dropped a peer's requests in silence past an allowance of 1 GiB, refilled at 1 MiB a second. The asker took that for death, and each new fetch began by deleting what had come.

**Fix.** The allowance is gone. Askers share a server's 24 MiB a second in turn, which is all the slowing that they get. Any allowance that does not grow with the state has the same cliff further on.
A fetch that fails now leaves its chunks to the next, even at a later height: each is linked if it is unchanged, and is otherwise the base for its changes. A restart of the asker still starts afresh.

**Cost.** One member can keep a peer uploading 24 MiB a second, where that used to take 24 of them.
