# What the first steps of the rate gained together

[Sizing](sizing.md), [key tables](key-tables.md) and [less garbage](flat-path.md) each gained in its own stage. This is their sum: `e432dd58` against 0.5.0, in turn, on a machine that ran nothing else.
Each run had four validators of one core, the regions' delays, plain contracts, a new seed, 40 s of warming and 40 s of measuring. The two rates ran side by side. Every audit was clean, with none unserved.

| | 0.5.0 | `e432dd58` |
|---|---|---|
| 3,000 a second: µs a deployment | 304, 296, 285 | 274, 292, 289 |
| Its p50, ms | 488, 473, 482 | 438, 432, 413 |
| Its p99 | 800, 766, 717 | 699, 614, 698 |
| Its worst region's p99 | 944, 889, 741 | 766, 632, 788 |
| Its cuts a second | 11.6, 11.1, 10.1 | 15.5, 15.6, 16.3 |
| 833 a second: µs | 773, 729, 748 | 739, 743, 734 |
| Its p99 | 488, 482, 484 | 484, 493, 481 |

**The CPU time did not measurably fall.** At 3,000 the saving seems to have gone into more cuts, since the pace quickens when a core has room, and so into a shorter wait. At 833 nothing changed.
So the cost of a cut, and admission, come next.

## Does sizing hurt a full core?

Its own benchmark could not rule that out. So `e432dd58` ran with and without `f3bd55cd`, one network at a time, at 4,000 a second for 45 s, on another machine. The first pair began as other work was ending.

| | Without | With |
|---|---|---|
| µs | 202, 212, 205 | 206, 198, 179 |
| p50 | 593, 640, 573 | 549, 600, 452 |
| p99 | 959, 1,162, 1,412 | 1,169, 1,628, 807 |

The median is lower in each pair, and the p99 is higher in two of three. It stays, but its longer pauses may cost the tail, and three pairs cannot tell.
One run of services at 5,500 a second there took 160 µs, with a p99 of 1,512.
