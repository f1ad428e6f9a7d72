# From a final cut to its result

## The problem

The ledger took 24 to 36 µs for a deployment of the services' workload, by how busy its host was. A bid was metered at 8,500 ticks, so a cut held under 1,000 on any hardware.

The profile was flat. The tree was 28% of it, and no other method over 5%. The hottest instructions were first reads of objects: a cut's deployments are 3 KB each,
and it walks them a dozen times. So the gains had to come from fewer records, and fewer objects touched.

## How it was timed

One harness replayed the same signed workload through `Ledger.apply`: 400,000 deployments, 2 million purses in memory and cuts of 833, with a validator's JVM options. It timed the second half,
as the calling thread's CPU. Unless a row says otherwise, two builds ran side by side on a busy 32-core machine, once, where the same code varied by a quarter.

| Change | µs, before and after | KiB after | Ticks after |
|---|---|---|---|
| The start | | 12.6 | 8,012 |
| The checking thread makes the call | 1 µs moves to the pool | 11.7 | |
| Records in slots, and a journal of holdings | 29.1, 24.4 | 11.3 | |
| Services and payees read together; a purse and a service count once in a cut; new prices | 26.4, 28.4 | 10.7 | 5,595 |
| Flat fields in a call, no read before a blind write, no exception through an abort's frames | 24.9, 24.4 | 10.7 | |
| Receipts encoded once for the tree and the history | Not timed: the gain is on the history's thread | | |

Only the second row's gain is outside the noise. Reading together should pay when services are not in memory, which this workload does not show.

## The whole

Old and new ran in turn on a core of their own, but beside other benchmarks, on a host whose load average was over 100 and whose last cache all share. The new build includes the store's changes.

| µs | Before | After |
|---|---|---|
| Services | 30.2, 23.9 | 26.3, 22.2 |
| Plain | 44.8, 40.2 | 46.9, 53.4 |
| Plain, side by side on shared cores | 52.5, 51.5 | 47.6, 48.5 |
| Services on six threads, in cuts of 2,500: wall time | Such a cut did not fit | 14.3, 15.2 |

So one core gained about a tenth with services, of which under 1 µs only moved to the pool, and nothing that can be shown with plain contracts.
The larger gain is that a cut can now grow with the cores. On six the ledger alone would carry about 67,000 a second. No network was timed.

The merge of 300 × 2,000 had become a quarter slower, since the store's new walk read each key from a cold place in the heap. A loop that touches them first brought it back:
542, 669 and 556 ms for the old, the slow and the mended build, side by side on a busy host.
In turn on cores of their own, the old took 252 and 338 ms, and the mended 234 and 315. The goal of 150 was missed: reading the balances is over two fifths of it.

## Choices

**Holdings.** Two of a bid's three writes were the index of what services hold for each purse. A cut now appends its changes to one of 64 groups in memory, writes them as one record,
and settles one group. A bid and its refund within 64 cuts never reach the tree. It costs 140 bytes of log for a bid, and a question about a purse reads its group.
The machine's own journal keeps an object for each purse, which a service's list of places would have made larger; this one keeps flat words.
Dropping the index from the state was set aside: a purse closes by it, and a restart would have to read every service.

**Slots.** A record had a place in a map of writes and another in a cache, and each charter a third, compared byte for byte. Now it has one slot, with what it decodes to. A map keeps its root's slot.

**A cut's size** is `cutCores` in the network file. Each further core adds only half, since contracts stay on one thread. It is in the fingerprint, so a running network cannot change it.

**Prices.** A row fell from 2,000 ticks to 1,000, a call to another service and an event from 1,000 to 200. A purse or a service counts once in a cut, as it is read once.
That would have doubled the reads that a cut can ask of a disk, so in a ledger over 256 MiB each node of a large table counts 3,000 more.
On a busy machine the warm specimens of `bench dearest` took at most 81 ms for plain programs and 31 for services, with no mutants.

**No third stage.** Blocks are checked in the pool while a cut runs. Hashing is shared among threads within the cut, and is not overlapped with the next.
The store has one user at a time, so the next cut's first miss would wait for it. With six threads the shared parts are about a fifth of the running thread's time, which is all that an overlap could gain.
It was not built.

## What was missed

- **A million rows against ten:** 13.0 µs against 4.9, or 2.7 times, where the aim is 2. The small table got faster. The large one still reads, writes and hashes a random record, whose key is known only as the call runs.
- **Plain contracts.** No method of the machine is over 2.5% of the time, and none was changed. They gain only what the store and the intake do.
- **The budget.** Intake and the merge take about 5 µs, and contracts about 8. Calls as flat words in place of objects would be the next step.
- **Limits on inlining** cost the services' ledger 14% in one quiet pair, 36.5 µs against 31.4. They were chosen for one core, and may be wrong for six.
