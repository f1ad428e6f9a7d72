# The flat path, first part: work that was done twice

## The problem

A deployment of 310 bytes allocated over 70 KiB on a validator that admits everything. Before the
door and the store are rebuilt, we removed the repeats that need no new format and no new design.
Allocation fell by a fifth for plain contracts and by three tenths for services. Time fell by only
3 to 7%.

## The profile

A committee of one with 2 million purses, under `tollgate load --rate 2000`, with and without
`--contracts services`. From the 16th second, async-profiler sampled the processor for 10 s and then
allocation for 10 s. The validator shared four cores with the generator, on a host with a load
average near 60, so the times show proportions and cannot show a gain. Each is one run, on
`d34315db` before and with only these changes after.

| For a deployment | Plain, KiB | Services, KiB | Plain, µs | Services, µs |
|---|---|---|---|---|
| Decoding and other checks | 8.0 → 2.6 | 7.6 → 3.0 | 23 → 20 | 23 → 20 |
| Admission | 6.2 → 4.5 | 6.3 → 4.5 | 47 → 51 | 50 → 48 |
| HTTP | 7.2 → 6.0 | 7.0 → 5.0 | 59 → 60 | 62 → 60 |
| Votes, blocks, links and syncs | 6.5 → 2.9 | 6.9 → 3.5 | 98 → 96 | 101 → 100 |
| Saving the store | 3.7 → 0.0 | 4.0 → 0.0 | 5 → 4 | 5 → 5 |
| The tree | 4.7 → 4.5 | 3.2 → 3.3 | 24 → 23 | 22 → 24 |
| Receipts and history | 4.5 → 2.4 | 2.9 → 2.8 | 13 → 13 | 13 → 13 |
| Deployments' signatures | 10.3 → 9.3 | 9.5 → 10.6 | 31 → 35 | 34 → 34 |
| Contracts, merge and other ledger work | 24.9 → 24.9 | 11.1 → 10.9 | 72 → 72 | 48 → 46 |
| The collector | | | 30 → 37 | 30 → 32 |
| **Total, without the compilers** | **75.9 → 57.0** | **58.6 → 43.6** | 402 → 411 | 387 → 381 |

No site outside signatures made more than 2.3 KiB. Most of what went was buffers: made for one
hash, or begun at a guessed size, grown by copying and copied once more.

## What each change gains

Each build adds one commit to the one above. The figure is the JVM's count of bytes allocated by all
threads (`jcmd PID Thread.print -e`) over 12 s of plain load, at 2,000 a second on one validator
with 200,000 purses. Two runs of the parent differed by 1.5 KiB, so gains of that size or less are
within the noise. Time was not measured commit by commit on a quiet machine.

| Commit | Change | KiB | Gain |
|---|---|---|---|
| | The parent | 72.6, 74.1 | |
| `ea8ffb06` | `Encoder.hashOf` hashes in a buffer that the thread keeps | 70.6 | 2.0 to 3.5 |
| `53ed66bb` | `Encoder.bytesOf` makes one array of the right size | 64.9 | 5.7 |
| `bcccb469` | Logs write their buffers without a copy, and keep them | 62.0 | 2.9 |
| `80510813` | A page's key is compared where it lies | 60.6 | 1.4; the profile says 0.6 |
| `25fdb467` | The door decodes a submission and hashes its id once | 59.1 | 1.5 |
| `d8773380` | A signer's main purse shares the signer's address | 58.7 | 0.4 |
| `ed59f4f2` | Short lists are built once, and ASCII labels checked in place | 57.6 | 1.1 |
| `6cd8ad88` | Nodes are saved through one frame | 57.6 | None here; 2.3 in the profile |

The first runs of `ea8ffb06` and `bcccb469` gave 57.7 and 50.7, too good for what they change. The
table has their second runs. Perhaps the vector verifier, which allocates about 10 KiB, was not yet
in use; that was not checked.

The cost is memory that stays: up to 1 MiB for each thread that encodes, 64 KiB for each that saves,
and two buffers of up to about 1 MiB for each log.

## The whole, on a quiet machine

`7a13ca81` and `6cd8ad88` ran in turn, three times each, with new seeds. Four validators shared 12
cores, with 200,000 purses and 5,000 deployments a second for 26 s. The two workloads ran side by
side on separate cores of a 32-core AMD EPYC. Time is that of all threads but the compilers', for
one validator, from the 12th to the 24th second. None went unserved. These loads were not audited.

| Median (range) | Before | After |
|---|---|---|
| Plain, KiB | 47.8 (45.8 to 48.2) | 37.6 (36.4 to 38.0) |
| Services, KiB | 33.9 (33.9 to 34.2) | 24.1 (23.4 to 24.2) |
| Plain, µs | 238 (222 to 239) | 228 (207 to 231) |
| Services, µs | 232 (212 to 238) | 219 (204 to 222) |
| Plain, p99 in s | 9.6 (8.9 to 9.6) | 7.0 (5.1 to 7.5) |
| Services, p99 in s | 1.6 (1.3 to 1.6) | 1.1 (0.7 to 1.7) |
| CPU seconds of a whole run, generators included | 673 (654 to 684) | 630 (579 to 644) |

A deployment's time fell in all six pairs, but each median lies inside the parent's range, so that
gain is likely and not shown. The waits are those of cold, untrained validators that meet the full
rate at once, and the plain parent was still clearing its backlog while it was timed.

## What failed, and wrong guesses

- **Less garbage did not mean much less time.** Large arrays that die at once are cheap. In the
  profile the collector's time did not fall at all, so it probably goes on what survives.
- **Allocation is not exact from run to run.** The count is, but the work is not the same.
- **Encoding a receipt once was not built.** All three encodings (tree, history and answer) now take
  2.9 µs together. Keeping the bytes beside the record would add 350 to what survives until the
  certificate. Do it when the bytes replace the record.
- **The archive's log still grows its buffer,** by 0.8 KiB a deployment, although it now has a spare
  one. Likely it gathers more between flushes than the 512 KiB that is kept.

## What is left, largest first

[The second part](flat-door.md) takes up 1, 4 and 7.

Times are from the services' profile above. At that rate requests and cuts are small, so the first
two weigh more than they would on a full validator.

1. **HTTP and admission: 108 µs and 9.5 KiB.** A batch passes from the API's thread to the loop, the
   execution thread, the loop, the door's thread, the loop and back. Within that:
   - `ValidatorProxy.flush` builds the whole status for each flush of answers: 4.7 µs.
   - Working out the phase asks `Backfill.isDone`, which runs two streams: 2.0 µs.
   - `Bookkeeper.onExecuted` takes 4.8 µs, and `Lane.admit` 3.8.
   - `Rendering` copies a finished answer twice more: 1.2 KiB.
2. **What each cut and block costs: 100 µs.** Verifying certificates is 37 of it.
3. **Contracts and the merge: 46 µs and 11 KiB,** or 72 and 25 for plain contracts.
4. **Signatures: 34 µs and 10 KiB,** before key tables.
5. **The collector: 32 µs,** with the old heap of 768 MiB. A deployment waits for its certificate as
   many small objects. Offsets into its block would replace them.
6. **The store: 28 µs and 3.3 KiB.** Pages copied under a view are its largest garbage. The door's
   own read of each payer's balance takes 3.5 µs on the execution thread.
7. **Decoding and checks: 20 µs,** of which reading the bytes is 2.0 and addresses 1.5.
   `Admitted.check` takes 4.6, since both the door and the ledger decode the arguments and
   instantiate the program. The checking thread should do that once, and hand on the `Call`.
8. **Receipts and history: 13 µs and 2.8 KiB.** `FramedFile.append` copies each frame to add a header.
9. **A block is still encoded three times:** for peers, the vote log and the archive, about 1 KiB.
