# Ten minutes of payments filled the heap with ids

- Ids: `scale/remembered-ids-fill-the-heap`
- Status: open
- Found by: a model tester
- Test: [`SmallHeapTest.fourMillionIdsFitAlsoAtAStartAndAreTooManyUntilTheirWindowsClose`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java) passes. [`SmallHeapTest.idsThatOtherLanesBringPastTheCeilingTakeNoMoreHeap`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java) is expected to fail

**Seen.** A validator of 1 GiB ran out of heap after 5.7 million payments, and again at each start.

**Cause.** Each id of an open window took over 40 bytes, nothing limited their number, and a start held all their records twice.

**Fix.** An id is kept as 95 bits of a universal hash with a secret key, in 14 to 21 bytes. A start streams the records. Once the ids take as much as the state's cache may, the door answers `busy`. Shorter fingerprints that are confirmed on disk would have let replays cost a read of 64 KB each.

**Left.** The ceiling is each door's. A validator with more memory, or a liar, can bring more ids into cuts than a small one has heap for. A ceiling in the rules would let a liar shut everyone out instead, since refusals are free.

**Cost.** Two ids are taken for one with a chance of 2⁻⁹⁵.
