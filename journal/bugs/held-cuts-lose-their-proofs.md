# Cuts that were held for an archive could not be served once their receipts were pruned

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`LastCopyTest.soDoesOneThatWasAwayForLongerThanItsSourcesKeepReceipts`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Seen** on real processes. A validator has a `historyMiB` of 1. Its archive stops, 7,500 deployments run, and both start again with clocks two hours ahead.
The archive said `ready`, and lacked the cuts from 31 to 337 and the receipts from 31 to 369. With the default budget this takes an absence of over an hour, and receipts twice the size of their cuts.

**Cause.** A page of cuts is proved by a checkpoint from history. [The hold](../holding-cuts.md) kept the cuts alone, so `Feeder.unproved` called them gone.

**Fix.** History is not pruned from the lowest held height up, even just after a start. So the archive gets its receipts too.

**At first it held too much:** also what a present archive had already synced, for a minute after each start. The script of `followers/lost-receipt-blocks-all-later-cuts` then waited in vain for pruning.

**Cost.** Receipts may pass `historyMiB` while a hold lasts, and anyone may ask for one. A disk that is nearly short still ends it.
