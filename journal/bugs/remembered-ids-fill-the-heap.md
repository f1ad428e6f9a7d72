# Ten minutes of payments filled the heap with ids

- Ids: `scale/remembered-ids-fill-the-heap`
- Status: fixed
- Found by: a model tester
- Test: [`SmallHeapTest.fourMillionIdsFitAlsoAtAStartAndAreTooManyUntilTheirWindowsClose`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java), [`SmallHeapTest.idsThatOtherLanesBringPastTheCeilingTakeNoMoreHeap`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java), [`ScratchFilesTest`](../../network/validator/src/test/java/tollgate/validator/snapshot/ScratchFilesTest.java)

**Seen.** A validator of 1 GiB ran out of heap after 5.7 million payments, and again at each start.

**Cause.** Each id of an open window took over 40 bytes, nothing limited their number, and a start held all their records twice.

**Fix.** An id is kept as 95 bits of a universal hash with a secret key, in 14 to 21 bytes. A start streams the records. Once the ids take as much as the state's cache may, the door answers `busy`. Shorter fingerprints that are confirmed on disk would have let replays cost a read of 64 KB each.

That ceiling was only each door's: a validator with more memory, or a liar, could still bring more ids into cuts than a small one had heap for. So past it the largest shelves now go to scratch files, in checked blocks of 3 KB, behind a filter of 11 bits an id while a quarter of the ceiling lasts. A start makes them again from the state. Four million ids pass in a heap of 48 MiB, under any rules.

A ceiling in the rules would have let a liar shut everyone out, since refusals are free. A record in the state's tree for each id would have cost every network a path for each payment.

**Cost.** Two ids are taken for one with a chance of 2⁻⁹⁵. Past the ceiling a replay costs a read of the disk, as does one new id in fifty for each spill of its shelf, and a missing import looks on every shelf. A damaged scratch file stops the validator until it is started again.
