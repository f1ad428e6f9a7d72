# After a restore, sealing one history file replaces another

- Ids: `ops6/sealing-overwrites-a-volume`
- Status: fixed
- Found by: a model tester
- Test: [`ShelfTest.theFilesOfTwoRunsThatAreLaidTogetherLoseNoHeight`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**How it showed.** The only archive lost its disk and started empty. Its backup was then copied over the new folder, or the backup job ran once more before the restore.
After a later outage it said that it had every receipt, denied a payment that had run, and called it `expired`. The old receipts were gone from its disk.

**Cause.** Each run numbers its volumes from 0. The shelf took up both `history-v1-0` and `history-v1-0.open`, since their heights did not overlap. Sealing renamed the second over the first.

**Fix.** An open volume whose number a sealed one has is a spare. As the shelf opens, its heights move to a volume with a new number.

**Elsewhere,** by reading. A catalog gets a number above all others, open ones are deleted at a start, and one counts only for volumes with its salt and span. A wreck is renamed only to a free name.
A snapshot's file replaces only one of the same height. [The state's logs are told apart by their hashes](mixed-state-logs.md). Two runs' vote logs leave a gap, which counts as a lost disk, or [a log that falls short of its mark](restored-copy-unnoticed.md).
