# More cores: what runs at once, and what does not

## The problem

One thread ran every deployment, and a second could only hash receipts. Results must be those of one thread under every schedule. A proof names only debits and imports, so what
else a deployment touches is not known beforehand.

## Options

| Option | Why not |
|---|---|
| Run optimistically, and run again after a conflict, as Block-STM does | Every deployment touches the serial counter, the meter and some purse, and a hot auction would run many times |
| Evaluate every root activation ahead, and publish in order | Evaluating is 4% of a cut, and its objects would then cross to the publishing core, which costs as much |
| A state of its own for each called contract | The only design that scales on the freight workload, and **not built**. A call can write the timetable, the labels, the retirements, a new purse and the table of any name that it holds. Each needs a log that is replayed in order, and the merge order would no longer hold between contracts. Only a bid is free of all of them |
| **A state of its own for deployments whose code meets no one, and subtrees for the store** | Chosen. It needs no lock and no log |

## Isolation

The pass that prices a deposit also sees whether a program uses any name but its own new ones. If not, it cannot see or keep anything, so it may run in an empty state, in the same machine
with the same code. It leaves a report, and payments add up in any order. That is 42% of the freight workload's deployments and over half of its tasks, since a payout loops.

Who is chosen, the groups of 16 and the slices follow from the cut alone, so one thread does exactly what eight do. On one core the receipts' root was the same as without isolation,
and the CPU was 78.1 µs a deployment against 78.3, the two sharing a core.

Two things need the real state: being carried, and opening a purse. Both are nearly always known beforehand, from the proof's bound and from the addresses among the arguments, which are now read in one batch.
**A run that does either all the same is run again.** Its first try counts against its slice, so that buys no work. Moving its terms into the real state would avoid this, at the price of a range of serials for every deployment.

## The store

A batch of keys is sorted and cut into subtrees of up to 96. One job fetches a subtree, changes it and hashes it. Only the few branches above are left for the commit. Decoding arguments, hashing keys and records,
and making and hashing receipts are loops with no shared writes. The asker takes jobs too, and waits only for those under way, so a helper that gets no core costs nothing.

## Figures

Whole runs differed threefold on the shared 32-core AMD EPYC, so one run changed the number of threads from cut to cut. It had a validator's options and nine cores to itself, though not their caches.

| Deployments a second, one run each | 1 thread | 2 | 4 | 8 |
|---|---|---|---|---|
| Freight, cuts of 416 | 20,317 | 22,974 | 24,025 | 23,275 |
| The same on an earlier build, under a profiler and on a busier host | 10,446 | 11,002 | 11,809 | 10,988 |
| Freight, cuts of 42, on that build | 16,880 | 15,699 | 16,372 | 16,288 |
| Its transfers, settlements and payouts alone, cuts of 300 | 25,639 | 34,248 | 42,270 | 46,660 |

**On the freight workload this hardly scales.** Three quarters of the first thread's time is serial: calls and openings 30%, encoding pages 10%, reading and pricing imports 11%, timers and the collector 8%,
held totals and accounts 7%, the merge 4%. That allows 1.3 times. The shared jobs also took twice the CPU that they take on one thread, probably since their data moves between caches. Waking the helpers and waiting for them is 2%.

Cuts of under 256 entries therefore stay on one thread. The next steps, in order of gain, are the state for each contract above, and encoding pages in parallel, which needs long stacks' nodes to be numbered first.
