# A reader who takes several messages and puts them back moves their deposits

- Ids: `ledger/reader-pays-for-state` (its last remark), `break-machine/wide-reader-waits-for-room`
- Status: fixed
- Found by: a model tester, by reading, and a model developer
- Test: [`HeldUpTest.aReaderWhoTakesFortyMessagesAtOnceLeavesThemTheirDepositors`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.eachRowThatIsPutBackKeepsItsOwnDepositorOverManyCuts`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.aReaderOfManyRowsThatAddsNothingDoesNotWaitForRoom`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java)

**How it showed.** A reader of 40 rows was left holding the deposits of 8. And a reader of two swapped theirs, so that removing one party's row refunded the other.

**Causes.** A run kept the last 32 deposits that came free, and sent older ones home. It told them apart by channel alone, and gave the latest out first.

**Fix (rules 5).** An older deposit becomes a refund that is the run's last task, and is filed by its channel and its term's first field. A new term takes the deposit with both the same, or else one of its channel.
A cut still reads only 32 and those that it uses.
A model tester then showed that such a reader waited for room, since those deposits did not count as its run's. An activation that would lack room now recalls those of the channels that it sends on.

**Cost.** A run that clears many entries refunds them as it ends, and no longer as it goes. Each is a task until then. Rows that do not differ in a first field of a kind that [has a key](../../calculus/machine/README.md#pairing) still count as alike.

**Rejected.** Merging the deposits of one depositor would have passed the first test, and mended no book with many.
