# Returns at full load

## The problem

On 300 validators at 10,000 a second, [0.8.0](where-the-time-goes-in-0.8.0.md) took 38 s at the median to serve from an empty disk, and none was `ready` until the load had ended. With their disks they took 45 s. A power cut everywhere silenced 96 for 36 s.

**Method.** Four validators of one core in four regions, with 2 million purses and 4,000 to 4,500 service calls a second. That takes two thirds of a core, as 10,000 do of two cores among 300. Each thread's CPU was read every 2 s.
The machine was shared, at a load average of 60 to 180, so the same work varies by up to half. Times include about 3 s for the launcher. Each figure is one run. Two runs were audited, both clean: one with a wipe and a kill of all, and a wipe beside three validators of 0.8.0.

## An empty disk

| Seconds from the start | Before | Now | What it waited for before |
|---|---|---|---|
| It has a ledger | 14 | 9 | [A genesis that it did not need](bugs/new-disk-builds-the-genesis.md) |
| At the present | 20 | 10 | |
| It serves | 38 | 26 | The compilers, as now |
| It has a minute and a half of receipts | 62 | 36 | Round trips |
| It has the cuts, and is `ready` | 66 | 38 | |

### What `ready` means

It stays as it was: the validator has every receipt and cut that it should keep. We thought of calling one ready as soon as a quorum of others say that they hold it all. That would be quick for the first third of the disks.
But `ready` would then rest on others' word, and would turn false here when another disk went. A load balancer would send readers of old receipts to one that lacks them. So filling had to get quick, and its time grows with the history.

### Filling

| Was | Is |
|---|---|
| A validator over half busy asked for one batch in each round trip. At full load that is two heights, so 8 a second from afar, against the 14 that are made | Up to 24 batches are on their way. It slows down only when it is not level with the quorum, or cuts queue, which were its rules already |
| Batches overlapped by guess. With heights of 280 KB each came twice | A request says how many heights it wants. Peers of 0.8.0 get the old request |
| Each batch cost a certificate, two syncs and four changes of thread | Up to eight share those |
| The server decoded and hashed each receipt. The fetcher decoded it, and encoded and hashed it twice | The server copies bytes. The fetcher decodes once, and hashes the bytes that came |
| Cuts came a page at a time, and a busy validator rested 19 times as long as each took | Up to 16 sources each serve a stretch of their own. The rest is gone: fetching a cut costs about 2% of running it |
| Everyone asked the seats after its own, so a region would have met at the same few | Each has an order of its own |

These were not timed apart. With 1.25 million receipts of history, on a core that was 90% full, the receipts took 46 s and the cuts 14, where making them had taken 290. That is 6 µs for a receipt and 2 for its deployment.
Half of the 6 is decoding, which the index of topics needs. A peer's index could not be checked, so whole files cannot be copied. At 8 µs, **an hour of 10,000 a second takes five minutes of one core,** and some 25 GB.

## A large ledger

With 20 million purses in 1 GiB, 1,500 a second and 40 payouts beside, [a leap was held to 1 MiB](bugs/large-ledger-leaps-too-little.md).

| Seconds until it serves | 1 MiB | 13 MiB |
|---|---|---|
| After a pause of 15 s | Not in 45, with 24 leaps refused | 20 |
| After a kill | Not in 65, by when it was on its third snapshot | 29, and `ready` after 60 |

The first column's kill met a validator that was still behind. It also showed that 168 heights of owed receipts took 15 s, one batch at a time. They are now fetched like any others.

## A power cut everywhere

A restart point came every 10 s, so the validator that completes a quorum ran about 7 s of load again, at a third of the usual speed. One now also comes after each 10,000 receipts.

| Seconds, in three kills of all | Before | Now |
|---|---|---|
| From the kill until three are ready | 22, 26, 21 | 15, 20, 17 |
| Of those, from the open ledger on | 13, 17, 12 | 7, 9, 8 |

A save costs five syncs and a small file, and ends a run of the state's log early. By arithmetic that makes a quarter more runs at 10,000 a second, and nothing under 1,000. Neither was measured alone.
What is left is the launcher and the JVM, 5 to 6 s to open the ledger beside the compilers, and the replay. A bound of 4,000 would take off 2 to 3 s more, for a save every 0.4 s at full load.

## On 300 real validators

One run at 10,000 a second had all of the above but the last changes below. **Both rows are missed.** Times are the median and the last, in seconds from the start.

| | Has a ledger | First leap | Votes | Serves | Ready |
|---|---|---|---|---|---|
| 99 with their disks | 7; 19 | 18; 62 | 27; 104 | 39; 280 | 66; 428 |
| 75 with empty ones | 18; 25 | 20; 39 | 26; 40 | 40; 114 | 165; 220 |

- **Serving waits for bytes and then for the compilers.** A snapshot of 150 MiB took 10 s. From the first leap to serving took 20 s more, in which the optimising compiler had a fifth to a third of a core, and the collector nearly a fifth. The last were on the slowest hosts.
- **Filling was bound by CPU.** The median new disk took in 43 heights a second, three times what were made, with its bulk worker on a core for 28% of the time and waiting for one for 31%. So six minutes of history took 100 s for receipts and 20 for cuts. The load ended 150 s after the start, when about ten were ready. Its servers' bulk workers stayed at 5%.
- **Merging leaps sank the 201 survivors.** For 15 s, 26 to 39 of them gave over a fifth of a core to it, and some three quarters, at the priority of cuts. In the first five seconds, the five that were furthest behind all merged. Meanwhile each returning validator gave up a request every 2 to 5 s, and servers merged for those too.

Since then a merge runs at nice 5, and none begins once its asker has stopped waiting. Neither has been tried on many machines.

**A power cut on 96** silenced them for 20.8 s, against a target of 20. At the median a process logged its first line 4 s after the cut, and had its ledger after 10, within 20 heights of the others.
Voting resumed at 15 s, when nine tenths had answered, and the first cuts in cold code took 5 s more. A validator answers only once its ledger is open. To start consensus beside the opening might save some of the 5 s, and was not tried.

## What stands in the way

Of a return of 28 s, the optimising compiler takes 7 s of CPU and the quick one 3, running and leaping 5, the loop 4, checks 2 and the collector 2. The core is full throughout, and each profile is flat: opening the ledger takes under a second of CPU.

We guessed that the compiler's three threads keep `execute` to too small a share, and lowered them early, from outside, in turn on one network.

| Lowered to nice 10 | Seconds until it serves |
|---|---|
| Once it serves, as today | 28, 28, 31 |
| 5 s after the ledger opens | 29, 31 |
| Two of the three, at that time | 34, 35 |
| All, after 8 s | 27, 28 |

The time that the compiler gave up went to slower code. It was not kept.

[A long queue](the-last-copy.md#what-a-long-queue-costs-a-leap) still costs each leap up to 0.3 s.
