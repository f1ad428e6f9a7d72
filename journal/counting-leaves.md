# A table's work is counted by leaves, and the disk by the second

**Problem.** Bursts of calls to a few services with large tables failed at 3,500 a second on one core. A call took 37 µs, and on a ledger over 256 MiB the meter counted 15,600 ticks, which stand for 156 µs. So 320 calls filled a cut. Under strain cuts come less often, to save CPU, and that lowered the rate further: 320 calls each 150 ms are 2,100 a second.

The workload is an order book with a million rows in each of three tables, 751 MiB by deposits. A third of the calls place an order, a third cancel one and a third pay. They touch 4.7 rows and 1.9 leaves each, mostly at random.

| Of the 15,600 ticks | | True cost |
|---|---|---|
| Rows, at 1,000 each | 4,900 | 1 to 3 µs for a row, and about 7 for writing its leaf once |
| Leaves and branches, at 3,000 each | 9,000 | Nothing if cached. 15 µs from the system's page cache, and more from a disk |
| The rest | 1,700 | |

## Options

| Option | Verdict |
|---|---|
| Count cache misses | A restarted validator would compute other results |
| Lower the price of a cold leaf | A hostile cut could then wait for the disk without a bound by the second |
| Let the whole limit of a cut follow its elapsed time | Every kind of hostile cut gets longer, the dearest too, and a slower pace no longer relieves a short core |
| **Count a leaf once, and a wide branch as a quarter** | Chosen. By itself: 11,400 ticks, and 447 calls in a cut |
| **Let only the disk's part follow the elapsed time, up to three cuts' worth** | Chosen. With the first: 1,182 calls in a cut of 150 ms |

So the meter allows about 8,000 such calls a second at any pace from 50 to 150 ms. A routine's declared work is unchanged, since stored programs carry it. A row in a leaf of its own counts what it did, and the reads that a second allows are no more than at the quickest pace before. A node that a split makes now counts as well.

## What a hostile cut takes

These are one thread's CPU for full cuts of calls that each touch 100 rows, at the median of 6 to 10 cuts on a busy host. Cold cuts start with empty caches, and read a file that is in the page cache. A real disk was not measured.

| ms for a cut | Warm: rules 7 | Rules 8 | Cold: rules 7 | Rules 8, after 50 ms | After 150 ms |
|---|---|---|---|---|---|
| Reads at random | 29 | 41 | 17 | 20 | 44 |
| Writes at random | 50 | 69 | 23 | 24 | 62 |
| Writes of 900 bytes | 37 | 41 | 25 | 21 | 49 |
| Inserts at random | 42 | 60 | 23 | 31 | 54 |
| Writes of the same four rows | 31 | 55 | 11 | 21 | |

Such cuts did get longer: an attacker can always do what honest callers may. They were far cheaper than their ticks, and are now about 10 ns a tick like the rest. The dearest known cuts are of plain programs, at 100 ms warm and up to 220 cold, and nothing changed for those.

## The calls themselves

With the meter out of the way, one core is the limit. In a validator the calls were a quarter of the Java samples, and over half of that was waiting for memory on the way down a table's tree.

Separate runs on the shared host varied from 27 to 34 µs, which hid every gain. So five ledgers ran the same cuts of 600 in one process, in rotating order. These are the medians of 250 ratios, in each of two such runs, from 28 µs a call for the whole ledger. All state roots were the same.

| Change, by itself | Saves |
|---|---|
| Once the cache of records is crowded, 15 of 16 new leaves go when their cut ends. They had pushed the branches out | 4.0%, 4.2% |
| At a node's first visit in a cut, load all its lines at once. A binary search had waited for each in turn | 3.3%, 3.8% |
| A `put` reuses the row that was just read | 2.5%, 3.5% |
| All three | 9.6%, 7.6% |

## On a running validator

One validator on one core took the same calls over HTTP, to three such services of a third the size each, from 2,000 payers. The rate was 1.7 times the mean for 3 s in every 10, and 0.7 times otherwise. In each run every call executed, and the services' counts of orders matched the receipts. The host was shared, and its load average is given since it decided more than anything else.

| Mean rate: p50, p99 in ms | 0.7.0, load 120 to 240 | 0.8.0, load 30 to 120 | 0.8.0, just restarted, load 240 to 430 |
|---|---|---|---|
| 2,500 for 30 s | 63, 111 | 63, 108 | |
| 3,500 for 30 s | 77, 3,371, with a late generator | 60, 103 | 89, 282 |
| 5,000 for 30 s | 116, 8,601 | 80, 163 | 140, 1,678 |
| 5,000 for 120 s | | 80, 193 | |
| 6,500 for 30 s | | | 375, 4,859 |

0.8.0 has all its other changes too. With the new meter and before most of those, two runs of a minute at 5,000 had a p99 of 957, and of 4,498 just after a restart and under a profiler.

A call cost the process 111 to 141 µs, so a burst of 8,500 a second fills the core, and the meter is no longer the limit. Four validators with the regions' delays were not measured. They would add about 400 ms, and votes.

## What was not worth doing

In the freight workload, services' code is a third of the ledger's time and plain code three-fifths. No method of either takes 2%, and most of the rest waits for memory, so neither was changed. One thing did show: asking at each service's end what is held for it built a map of lists, for 1.1% of the ledger's time. That index is now flat arrays. Its gain was not measured by itself.
