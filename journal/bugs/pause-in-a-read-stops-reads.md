# After a pause inside a read, a node says `ready` but answers no read

- Ids: `api/pause-in-a-read-stops-reads`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`PaceTest.aPauseInsideAnErrandIsNotChargedAsWork`](../../network/validator/src/test/java/tollgate/validator/pace/PaceTest.java)

**Seen.** A validator and a follower were stopped for 25 s. Both were ready within a second of waking, and had given no balance 65 s later.

**Cause.** By reading, `LedgerReads` and `Errands` charge a read's elapsed time as work, and `TokenBucket` allows any debt. The reads' budget refills at 25%, so a pause costs four times its length. `Rendering` has such a charge too.

**Fix.** `TokenBucket.workIn` charges no job for more than 0.5 s. The ledger's and history's errands, the API's overruns and the pieces of large answers all use it. We did not take the thread's CPU time, since a wait for the disk holds the worker too.

**Cost.** A pause inside a read still costs up to 1.7 s of reads. A job that really takes over 0.5 s is undercharged.
