# What the rebuilt path gained together

The door, the ledger's calls, the store, the cuts and the compiler's settings changed at once, and each has its own entry. This one has the sum.
Every run is `tools/stages` on four validators of one core, with the regions' delays, 2 million purses and a new seed, on a machine of 32 cores that ran nothing else. Old and new ran in turn. The new build's three loads ran side by side, on separate cores.

## Half way: `3b87510a` against `7f693d9d`

30 s of warm-up and 30 measured. The host took time from the first three of these six runs.

| | Before | After |
|---|---|---|
| Plain, 833: p99 in ms | 697, 600, 503 | 473, 461, 480 |
| Its bytes written for a deployment | 6,252 to 6,453 | 1,914 to 1,925 |
| Plain, 4,500: p99 | Thousands unserved, each time | Thousands unserved; 734; 1,389 |
| Services, 7,000: p99 | Thousands unserved, each time | Thousands unserved; 731; 3,232 |

## Release 0.5.0 against `5d849acb`

60 s of warm-up. The new build was measured for 120 s, and 0.5.0 for only 20 and at the peak alone. So its compilers, at 0.08 to 0.10 of a core against 0.03 to 0.04, count for more, and the fall in CPU is overstated by about that difference.

| Plain, 833 a second | 0.5.0 | `5d849acb` |
|---|---|---|
| p50 | 374, 365, 363 | 375, 375, 374 |
| p99 | 487, 483, 470 | 461, 457, 455 |
| µs a deployment | 747, 712, 657 | 507, 497, 504 |
| Bytes written | 6,807; 6,754; 6,719 | 1,956; 1,965; 1,972 |

Of the bytes saved, about 1,600 are only [counted differently](cost-of-a-cut.md#bytes). The median is up to 10 ms worse, probably since blocks are made less often.

| `5d849acb` | p99 | Busy cores | The thread that runs cuts |
|---|---|---|---|
| Services, 8,000 | 1,122, 880, 874 | 0.82 to 0.87 | 0.28 to 0.29 |
| Plain, 5,500 | 1,282, 920, 2,386 | 0.80 to 0.92 | 0.39 to 0.41 |

None went unserved. **Both targets lie at the edge:** services pass two runs of three, and plain one. With over four-fifths of the core in use there is little room to work off a pause. We did not find what made the bad seconds.
