# After a pause inside a read, a node says `ready` but answers no read

- Ids: `api/pause-in-a-read-stops-reads`
- Status: open
- Found by: a model tester, on real processes
- Test: none yet

**Seen.** A validator and a follower were stopped for 25 s. Both were ready within a second of waking, and had given no balance 65 s later.

**Cause.** By reading, `LedgerReads` and `Errands` charge a read's elapsed time as work, and `TokenBucket` allows any debt. The reads' budget refills at 25%, so a pause costs four times its length. `Rendering` has such a charge too.

**Fix.** None yet.
