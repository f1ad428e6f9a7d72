# Random histories with every limit drawn from the seed

**The problem.** Both halts of 0.8.0 ([one](bugs/heavy-entry-behind-a-queue-halts-all.md), [two](bugs/queued-call-outlives-its-window.md)) lay where the queue meets another limit. The ledger had random tests, but a queue takes over 2,048 entries in a cut, and none of them sent that many.

| Option | Verdict |
|---|---|
| Send thousands of entries in each history | A history takes many seconds, so few are tried, and the other limits stay out of reach |
| Patch the constants in copies of the classes, as a model tester's generator did | It found the second halt, but each patch is a piece of source text that any edit can break, and it cannot run with the other tests |
| Replay the other tests' stories with noise, as that generator did too | About 1,000 stories for nothing, but a seed means something else whenever a test changes |
| Make the limits an argument, `CutLimits`, and draw the traffic from the seed | Chosen. Networks have the standard limits, which no setting changes |

`ExtremeHistoriesTest` draws the size of a cut, its ticks, the limits on runs and on what waits, the budget, the price, the capacity and the first rules. It sends the plain examples, programs that hoard and loop, services with timers, sends, assets, upgrades and ends,
changes of keys and recoveries, crowds, copies, late entries, false pins, large arguments and long windows. Time jumps, lanes are renumbered as at a handover, and the rules switch with a queue.
Each cut runs on four ledgers: one that stays open and answers dry runs, one that is reopened or restored, one that leaps, and one that runs cuts in a row.

| With a fix taken out | Of the 40 seeds that run by default |
|---|---|
| `Shares` | 35 throw |
| `Report` | 4 throw, two by each branch |

**A wrong guess.** It first demanded that everything had ended after 3,000 empty cuts. Two seeds failed, with loops of 20,000 turns on starved budgets. It now has shorter loops, and fails if 60 cuts in a row give no receipt while something waits in a ledger with room.

**Not drawn:** the sizes of caches of programs and rows, the table of programs, the size of a commit within a cut, and the ids that spill to disk. It has no real disk, no real handover, and no programs but those that the compilers write.

**Runs.** 300 further seeds, of 34,426 cuts, took 130 s on seven busy cores, and found [one bug in rules 9](bugs/clock-is-lost-before-the-first-run.md). Millions of cuts have not been run.
