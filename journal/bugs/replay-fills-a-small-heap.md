# In 1 GiB, a start at full size after a heavy load nearly fills the heap

- Ids: none
- Status: open
- Found by: a model developer, [measuring full size](../margin-on-one-core.md#full-size)
- Test: none
- Meanwhile: give a validator of that size 2 GiB or more

**Seen.** A validator with 20 million purses was filled with a million plain auctions and escrows, stopped at once, and started with `TOLLGATE_NODE_MEMORY=1g`.
While it replayed the store's changes and then its last cuts, markings left up to 720 MiB of its 768 in use, and nine collections ran out of room. None had to be a full one, and it served after 35 s.
The process reached 975 MiB, with no limit enforced. A minute later 340 MiB of the heap were live. A later start, after a lighter load, stayed under 400 MiB as it replayed.

**Cause,** not confirmed. A replay promotes pages and then evicts them, and a marking starts only when the old generation has 75% of the heap, beside 20% for the young. We did not find how much was live.

**A fix to try.** Have `HeapSizer` mark earlier once the heap is at its limit.
