# What running a contract costs, and what came off

**Problem.** In 0.8.0 a service's call took 11 µs against a floor of about 3.5, and a plain one 37. Rules 9 then added a clock, lines and an order of turns, which no one had timed. The aim was to halve both. **It was missed on the freight workload:** about an eighth came off each. Timers and scans in large tables gained more.

## How it was measured

Two or three builds of the ledger ran in one process, each with its own class loader and a validator's limits on inlining, taking turns at the same cuts of 80 ms. Each figure is the median ratio of the thread's CPU time over the last 225 to 375 cuts of one run. It covers the whole ledger: intake, merge, contracts, receipts and tree. Every checkpoint and every count of ticks was compared. Like builds differed by 2%. The host was shared, with a load average of 40 to 150, so the times are about twice a quiet machine's.

| Workload | |
|---|---|
| Freight | 7,000 a second to services, and 4,500 plain |
| Book | The order book of [counting leaves](counting-leaves.md), written again: three services, three million rows, 855 MiB by deposits |
| Jobs | 3,000 calls a second to three of the manual's `jobs` services. Each adds a row, and a timer that takes it 8 s later |
| Market | 1,500 orders a second to one service. Each checks its sender in two tables, scans up to 32 rows for a match, and escrows an asset |

## What rules 9 had added

| The whole ledger, against 0.8.0 | |
|---|---|
| Freight, services and plain | 2 to 4% more, which is near the noise |
| **Jobs** | **17% more,** even after the first two changes below |

A timer took some fifty descents from its service's root. The order of turns asked four times when the next one was due, and each answer read six keys.

## What each change gains

| Change | The whole ledger |
|---|---|
| Services: a leaving service's seven records, and a new label's four, are read in batches. A movement is one class. Holds stay flat from the cut to their journal. Streams and empty maps are gone from each call | Freight: 4% less |
| The machine: a page knows which parts it lacks, and a rope its empty stacks. A text or blob keeps its channel's hash. The cut's purses are numbered once. Streams and records' own `equals` are gone from each activation | Plain freight: 7.5% less |
| A branch keeps the slots of its first child and of its last one visited. A turn is read once while no record changes. The cache is in open addressing | **Jobs: 16% less,** and a timer takes half. Book: 5% less |
| A scan goes on in its leaf, and no longer from the root for each row. Keys are compared by words. An asset's moves take fewer maps | **Market: 12% less** |

The parts of a row were not timed apart. None changes a result, a tick or a stored byte. A shortcut still lists each node that it passes for the meter, and `RecordsTest` compares those counts between a warm cache and a cold one.

## Bursts on a network

Four validators of one core with the regions' delays took the book's calls for 100 s, at a mean of 5,000 a second, with 8,500 for 3 s in every 10. Each is one run, partly under a profiler, and none was audited. The later builds have the other stages' changes too.

| | Unserved, of 485,028 | The longest wait | The host's load |
|---|---|---|---|
| `ffde0a95` | 44,678 | Over 30 s | 40 to 100 |
| With these changes | None | 19 s, and under 9 until the last two bursts | 170 |
| `7a8d209a` | 18,958 | Over 30 s, and under 3 in the last two bursts | 110 to 125 |

The cores were full in each burst, and the calls themselves were an eighth of that. The third run had fallen behind while its tables were being filled, for a cause that was not found, and took over a minute to catch up. So **the target is not shown: it needs a quiet host.** The meter allows 8,000 to 9,500 such calls a second, so about an eighth of the calls were queued for a moment. A mean of 9,000 would need other prices.

## What gained nothing

| Tried | Result |
|---|---|
| Before each 32 calls, load the lines of their services' charters and states | Nothing. The calls took 0.8 µs less, and the loading 0.6 |
| Before each 8 plain deployments, load their arguments and the pages that they call | Nothing, likewise |

**The guess was that the runs mostly wait for data,** since the profile's top methods are first touches. But overlapping those waits cost about what it saved. What did gain was doing less, so much of the time is probably the processor's front end: a plain deployment goes through some hundreds of methods, once each. No counters were to be had to show that.

## What stands in the way

- **The meter fixes the machine's steps.** Each visit to a table's page is four ticks, and ticks decide what a cut holds. So every one of a plain deployment's 40 or so look-ups must still be made or counted, and a payment must still go through channels and tasks. Halving the machine needs rules that count what a deployment declares, as services' do.
- **No method is large.** In the machine the largest takes 3%, and it takes 77 to make half. Reading, weighing and writing pages again in each cut is about a sixth.
- **Each record written costs the tree about 4 µs,** and how many there are is part of the rules too.
- **A row's leaf cannot be read ahead,** since only the call knows its key. In the book that was a third of a call.
- **Until the optimiser gets to it, this code takes about three times as long.** On an overloaded core a quarter of its samples were still in such code after a minute.
