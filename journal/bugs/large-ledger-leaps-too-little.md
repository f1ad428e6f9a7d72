# With a ledger larger than its cache, a validator cannot leap to the present

- Ids: `large-ledger-leaps-too-little`
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`LongLeapTest`](../../ledger/state/src/test/java/tollgate/state/store/LongLeapTest.java) holds the memory of a long leap. The time was [measured on real processes](../returns-at-full-load.md#a-large-ledger)

**Seen.** With 20 million purses in 1 GiB, a validator that was paused for 15 s, or restarted, trailed for over a minute.

**Cause.** It asked for at most 1 MiB, since the way back from a false leap keeps every unsaved page that the leap replaces. A peer's log leads only to the end of a run, which is larger, so nearly every request was refused. It fell back on snapshots, each of which took 20 s.

**Fix.** The store saves those pages first if they might take too much, and then keeps none of them. A leap may have a sixteenth of the cache, which is 13 MiB there.
