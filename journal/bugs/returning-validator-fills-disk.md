# A returning validator's fetch fills a short disk, halts it, and stalls all who share that disk

- Ids: `storage/returning-validator-fills-disk`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`SmallDiskTest.aFetchWaitsForRoom`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Steps.** Four validators with 400,000 purses share a disk. Stop one, pay 12,000 purses over 800 heights, leave 8 MiB free, and start it again.

**Expected.** It replays, or waits for room, and the others go on.

**Seen.** It logs `fetching the snapshot`, writes until 0 bytes are free, and exits with 70. Its half-written state stays on the disk. The other three turn `stale`, and answer every payment with 503.

The sizes are scaled down. It takes only less free space than the changed pages, which after a minute of load is about the whole state. The ration itself gets there: journal/small-disks.md ends at 95 MiB free, with states of 130 MB.

**Cause** in 0.6.0 (confirmed by the log). `network/validator/src/main/java/tollgate/validator/snapshot/Recovery.java:320` begins a fetch without asking the ration, though a replay was possible. `ledger/state/src/main/java/tollgate/state/store/StoreLoader.java:122` writes each changed page at once. Only a new base (`Journal.java:93`) and old receipts wait for room.

**Fix.** A validator that can replay fetches only if twice its state would fit. Every fetch checks the free space before each chunk, and stops short of the last 64 MiB, or a quarter of its files' size if that is less. One that must fetch then says so, and waits for room.

**Cost.** On a short disk a long absence is replayed. Building the genesis and salvaging a history file still do not ask for room.
