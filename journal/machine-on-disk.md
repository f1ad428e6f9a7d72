# The machine on disk: one B+ tree for each deployment

## The problem

[Every term was a record](machine-state.md), but all of them, and every index, were also in memory, and a restart decoded them all. That held 6,506 open auctions. The target is a million in 1 GiB, one channel with a
million keyed messages, and a restart that reads nothing up front. [The store](state-on-disk.md) offers get, put and remove by key, and no ordered scan, while channels, timers and queues all need order.

## What we chose

**One ordered table, built on records, for every index.** Its pages are records. They split only at a commit, so the tasks and messages that come and go within a cut leave no trace. Channels, timers, queues, mentions of names
and the work list for garbage are ranges of keys. Marking became taking entries off that list, so the search needs no state of its own.

**A deployment's terms are inside its table,** beside their indexes. Options that we reasoned about and did not build:

- *A record for each term, and linked lists for channels.* An auction would be ten records, and a bid would read four and write three. A message that goes back, and a timer, need a search that lists do not have.
- *A record for each deployment.* The same for an auction, but an order book would be rewritten whole.
- *One tree for everything.* Every call would load a path of four or five pages, and deployments that run in parallel would share them.

**Values are stored in their terms.** Sharing nodes of 256 bytes needs their counts on disk, at a read and a write each, which costs about what rewriting 64 KiB does, and a meter that does not depend on the cache cannot know which nodes are
new. So one large value in a thousand messages is now stored a thousand times, as its deposit already assumed. Stacks have no size limit, so their nodes of over 32 runs stay shared, and are loaded as they are used.

**A page's first use in a cut is metered, cached or not.** Touched pages stay until the cut ends, and a dry run is undone by dropping the ones that it changed. Tests play every story with no cache and a restart after each cut, and compare records and ticks.

**Holdings are hints.** An exact index from purse to term would cost a write for each run of tokens that moves. A purse's held total is written anyway, so it also lists the last 64 tables in which the purse's address was written.

## Figures

A ledger on disk with a validator's JVM options and caches, 40,000 payers, three auctions to each escrow, and files in the page cache. One thread's CPU time for merge, run, store and hash, on a 32-core host under a load of 20 to 95 from other work.
The heap is what is live after a collection, and includes the store's cache of 160 MiB and about 50 MiB of the harness's own.

| Open | Heap, MiB | An opening, µs | A bid on a random one, µs | A cut of 42 bids: p50, p99, ms |
|---|---|---|---|---|
| 5,000 | 63 | | 119 | 5.0, 7.3 |
| 250,000 | 238 | 232 | 167 | 6.8, 17.5 |
| 500,000 | 249 | 304 | 192 | 7.5, 25.8 |
| 1,000,000 | 269 | 392 | 216 | 8.4, 28.6 |

At a million, two more runs gave 434 and 315 µs for an opening, and one gave 211 µs for a bid. The process peaked at 878 MiB resident, with a heap allowed 768, and the log took 3.1 GiB. Opening the ledger again took 28 to 211 ms in three runs.

| One channel of keyed messages | A call that takes one and puts it back, µs | Ticks |
|---|---|---|
| 1,000 | 108 | 7,400 |
| 1,000,000 | 225 | 18,200 |

| All close at once, beside 840 transfers a second, for 60 s | Share of a core | A cut: p50, p99, ms | Closed | A later timer |
|---|---|---|---|---|
| 1,000,000, at first | 97% | 34, 208 | 137,000 | Had not fired |
| 1,000,000, with pages paced as cold and half the work given to the latest timers | 22% | 9.7, 24.4 | 33,200 | On time |
| 250,000, the same | 15% | 6.8, 17.9 | 34,600 | On time |

So a million that close together take about half an hour to clear, and a call to any of them closes it at once.

An open auction is four records: its table of 698 bytes, its deployment of 142, and two labels of 21. The store adds 82 to each.

Three states that 0.3.0 had filled to its limit migrate in 1.4 to 3.4 s of CPU, in a heap of 384 MiB.

## What it cost

`tollgate bench ledger --seconds 30`, the three builds side by side on the shared host:

| Build | Deployments a second |
|---|---|
| 0.3.0 | 14,336 |
| With the store on disk, deposits, the collector and [bounded cuts](bounded-cuts.md) | 8,794 |
| And the machine in tables | 6,292 |

The profile is flat, and mostly first touches of cold memory. Of a cut's time, running is 30%, turning pages into records 12%, held totals 4%, and writing and hashing the store 24%. The largest new cost is the number of records: a bid
changes the held totals of up to three purses, each a record beside the purse's own. Two things should win part of it back, and neither is built. Keep the held total in the purse's leaf. Or keep its changes in a short journal,
where a bid and its refund cancel before either reaches a record.

The second was built later, and the cache of decoded pages went: see [the roofline](roofline.md#merge-run-and-hash-the-count).

## Mistakes found

- An emptied page was removed from the records at once, which a dry run then could not undo. A test against a `TreeMap` that undoes every fifth round found it.
- We took a record to cost 4 µs, as it does in memory. See the timers above.
