# The authenticated store

The tree described here has since moved [to disk](state-on-disk.md), with the same hashes.

## The problem

Every height gets a state root, 20 times a second, on a validator with one slow core, 2 million purses and a goal of 400 MiB. Collection pauses count toward the p99.
Proofs and snapshots must be of a height that execution has already left, and a snapshot's chunks must be checkable one by one.

Figures are from a 32-core virtual machine that other builds were using (load average 25 to 70), and are noisy by about a third.

## The choice

A trie of fan-out 4 with leaves of up to 12 entries, in 64 KiB byte arrays, copied on write only while a view can see the node. Only this was built; the others were ruled out by arithmetic.

| Option | Why not |
|---|---|
| Binary, or 16-way | SHA-256 pads 64 bytes to two blocks. For each bit of key, fan-out 2 hashes 2 blocks, 4 hashes 1.5, and 16 hashes 2.25 |
| Fixed buckets by prefix | A ground key set makes one bucket as large as it likes |
| Immutable Java nodes | Views for nothing, but 440,000 objects to trace, and about 4 MB a second of garbage that has been promoted |
| Free old nodes when the oldest view closes | A snapshot held for a minute would keep every version made in that minute. Instead a replaced node waits on the newest view that sees it, so an old view keeps at most one copy |

With 2 million purses the tree takes 99 MB, and 104 MB after 45 s of freight at 8,333 a second. The development genesis takes 2.8 to 3.6 s. A snapshot is 272 to 320 chunks and
82 to 97 MB, is encoded in 100 to 180 ms, and is verified and restored in 1.2 to 2.2 s.

## Two holes found while designing

- **Addresses are not hashes.** A program can deposit to any 32 bytes. Thirteen addresses with a common prefix would make a chain of 126 branches for 13 tokens. So the key is the
  hash of the address, at 90 ns a lookup.
- **A valid manifest could still lie.** Any cut through the top of a Merkle tree verifies against its root, so a peer could name chunks that no honest peer serves. Each branch now hashes which of its
  children are too large for one chunk. That fits in the tag byte, and gives each root exactly one manifest.

## Making writes cheaper

Microseconds for one random purse read, written and hashed, with the cache flushed between cuts and, except in the last row, a view taken at every cut.

| | 80 a cut | 800 a cut |
|---|---|---|
| First version (b35a8cd) | 6.7 | 7.4 |
| Free blocks on stacks, not in a list threaded through them | 5.4 | 5.0 |
| Fetch 64 paths level by level before writing (541b972) | 4.9 | 4.5 |
| Sort the keys, and hash each batch while it is cached (8cfd45b) | 5.5 | 3.9 |
| The same, with no view open | 3.6 | 3.2 |

The plan was a view for each height until it is certified. That makes every write copy its path into cold memory, at up to 2 µs a purse. The validator instead answers a read from the current
state and holds the answer until that height is certified, so views are taken only for snapshots.

## The whole ledger

`tollgate bench ledger` gives 17,000 to 20,500 deployments a second on that loaded machine, and 26,300 in the last run, against a target of 30,000. At a load
average of 166 it gave 7,400, and a restore took 8.7 s; in another spike the genesis took 17 s. It was not measured on a quiet machine.
Of the time, the machine takes 53%, writing and hashing
the store 26%, the merge 7%, receipts 5% and intake 5%. No line is above 8%: the cost is cache misses at 200 ns each. At 833 a second, a cut takes 1.7 ms at the median and 7.7 ms at the p99.

## A bug that a test found

The ledger's tests restore a copy from a snapshot before every cut and compare the two results. A dry run of a deployment that was still running made them differ: the machine takes every id to be new, and its
undo did not bring the live run back. Anyone could have made a validator drift through the dry-run endpoint. A dry run of an id that may have run now uses another id (9845e63).
