# A disk that is short for a moment loses all receipts older than an hour

- Ids: `short-disk-drops-receipts-before-cuts`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`SmallDiskTest.aSuddenShortageTakesNoReceiptWhileCutsCanEndIt`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java), [`SmallDiskTest.receiptsGoOneFileAtATimeAndOnlyUntilTheShortageEnds`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Seen.** Another file took four disks 8 MiB past their mark for 8 s. 409 of 2,620 confirmed receipts were then on no validator, while each still had 73 MiB of cuts.

**Cause.** Holds, cuts, the older snapshot and receipts each had a rule of their own, and raced. Cuts went one file a second. Receipts went in a loop that never measured the disk again.

**Fix.** `Clearing` alone decides what goes, in one order, and measures before each step. Receipts come last, at one file a second, since some file systems show freed room late.

**Cost.** A nearly short disk is measured 20 times a second more. Receipts begin to go about 0.4 s later, and 0.1 s more for each file of cuts.
