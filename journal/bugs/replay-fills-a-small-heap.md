# In 1 GiB, a start at full size after a heavy load nearly fills the heap

- Ids: none
- Status: fixed
- Found by: a model developer, [measuring full size](../margin-on-one-core.md#full-size)
- Test: [`JournalTest.whatALargeCacheLeftIsReplayedInASmallOne`](../../ledger/state/src/test/java/tollgate/state/store/JournalTest.java)

**Seen.** A validator with 20 million purses was filled with a million plain auctions and escrows, stopped at once, and started with `TOLLGATE_NODE_MEMORY=1g`.
While it replayed the store's changes and then its last cuts, markings left up to 720 MiB of its 768 in use, and nine collections ran out of room. None had to be a full one, and it served after 35 s.
The process reached 975 MiB, with no limit enforced. A minute later 340 MiB of the heap were live. A later start, after a lighter load, stayed under 400 MiB as it replayed.

**Cause.** A replay reads a subtree's changes from every run together, and takes larger subtrees the more runs there are. It made them all before it trimmed the cache, and in a large state each change holds a page of its own.
A validator with much memory leaves many runs. Our first guess, that markings began too late, was not tried.

**Fix.** The changes are read as before, but made 2,048 at most at a time, with a trim after each part.

We opened a store alone, with 20 million purses and 200 runs of 5,000 changes, in 1 GiB under a validator's options. Old and new ran in turn, twice, on a busy machine, and gave the same root.

| | Before | After |
|---|---|---|
| Most left by a marking, MiB | 388, 365 | 270, 300 |
| Largest heap, MiB | 626, 582 | 415, 411 |
| Seconds | 12.3, 8.3 | 10.8, 10.7 |

With 30 runs the heap was 400 MiB before and 377 after. A whole validator with a million contracts was not started again, so the 720 MiB themselves were not reproduced.
