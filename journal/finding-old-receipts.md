# Finding old receipts

## An archive with a gap

History served only its newest run of heights. An archive that was down for longer than its peers' retention came back `ready`, and denied all that was on its disk. It also gave a gap up once a quorum lacked it, so a second archive was
often never asked. Now every run is served, each linked peer is asked, and no page crosses a gap in silence.

A gap is filled from its top, by parent hashes. A peer that has only the bottom cannot help that way, and no message asks what a peer has: a new one could not go to 0.3.0 during an upgrade. So an archive also asks for random heights inside, spread
log-uniformly from the bottom, and believes a batch from its first certificate down. Other validators do not, since an archive's return would then make them all `filling`, and so not ready, at once.

The first check on a real network found one more fault: `history` ended at the gap as if nothing lay under it. It now says where to go on.

## Finding the archive

A client stopped after two or three denials, so 7 of 10 look-ups failed with one archive in four. Listing archives in the network file would go stale, and validators do not know each other's settings. Instead a denial says whether it could be
from pruning, and each such brings two more questions. All 10 now succeed. An id that no one has costs a question to every validator, in about eight round trips at 300, so a wait for a fresh receipt starts that search only after 2 s.

## Budget and floor

History was cut at an hour or 2 GiB, whichever came first, so a quiet network threw away what it had room for, and a flood could shorten the hour. Now the budget decides, and the hour overrides it. The disk that a flood can fill is therefore bounded only by the
machine's meter. Dropping large receipts and keeping their hashes would bound it here, but `/v1/cuts` and peers could then no longer be served whole; that was not built.

## Catalogs

A look-up read one bucket of every file. Filters in memory would grow with the archive, and a library's store cannot run on the simulator's disk. So indexes are merged four at a time into sorted files, searched by interpolation, 128 KiB for each height added.
Indexes merge only under one salt, so the salt now outlives the process, and 0.3.0's files merge in groups, one for each time that it was started.

CPU for an id that is not there, with files of 1 MiB in the page cache, on a shared machine:

| Files | Catalogs | Every index | With catalogs |
|---|---|---|---|
| 15 | 3 | 154 µs | 132 µs |
| 126 | 7 | 1,160 µs | 132 µs |
| 1,018 | 11 | 8,680 µs | 171 µs |

Writing took 4 to 5 µs a receipt, merging included, and the catalogs add 15% to the records' bytes.
