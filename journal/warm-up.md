# Warming up on one core

## The problem

On 300 validators the first 10 s under load had a p99 of 3.2 s, against 0.57 s later. The optimising compiler (C2) needs about
12 CPU-seconds, and takes them from the validator's only core. That was the first diagnosis, and it was less than half of the truth.
With C2 turned off altogether the first 5 s still had a p99 of 1,190 ms, against 3,202. What was left is loading classes, linking
lambdas and interpreting.

**Method.** Four validators, each pinned to one core, with 2 million purses, the reference delays, and, after the first runs, disks in memory so that
other people's writes did not count. The machine was shared, with a load average of 16 to 60 on 32 cores. The load starts a few seconds
after all are ready. These short loads were not audited. Waits are p50 / p99 in ms.

## What was kept

1. **C2 runs at nice 10** once the validator serves (`BackgroundPriority`). It then gets the idle time, and about a tenth of a thread's
   share of a full core.
2. **A trained cache.** `tollgate train` records a loaded validator once for each build. The JVM then starts with its classes linked
   and its methods' profiles in hand, and with `AOTCompileEagerly` it compiles them before clients come.

One build, 833 a second from cold, three runs of each in turn. The steady wait is about 365 / 475.

| | Seconds 0 to 2 | Seconds 2 to 4 | Seconds 4 to 6 |
|---|---|---|---|
| Neither | 977 / 1667, 832 / 1336, 677 / 1209 | 541 / 856, 461 / 620, 445 / 640 | 433 / 597, 407 / 534, 413 / 568 |
| Nice 10 | 828 / 1533, 1304 / 2080, 527 / 814 | 550 / 756, 633 / 1773, 398 / 544 | 448 / 617, 441 / 610, 373 / 487 |
| **Both** | 385 / 516, 432 / 570, 445 / 866 | 363 / 473, 367 / 474, 372 / 477 | 362 / 464, 372 / 489, 366 / 470 |

I expected the priority to be the large gain. At 833 a second it is lost in the noise, since these cores are then half idle. It counts
when the core is full. From cold at 2,500 a second, with no cache, one run each:

| C2 | p99 of each 4 s |
|---|---|
| As other threads | 9399, 8398, 5533, 2792, 911, 698, 644, 508 |
| **Nice 10** | 3796, 2460, 794, 1759, 1008, 576, 578, 533 |
| `SCHED_IDLE` | 2079, 2058, 1810, 1794, 1777, 986, 784, 594 |

`SCHED_IDLE` starts better and ends later. A core that stays full would never get its faster code, and a process without privileges
cannot raise a thread again, so the middle way was chosen. The earlier trial in [jvm-options.md](jvm-options.md) found nothing because it
lowered the quick compiler too, or so I believe, and its cores were not full.

On 300 real validators, with both, the p99 of the first four periods of 3 s was 1,539, 984, 842 and 733 ms. That is far better than
before, and not the two seconds seen here. The likely reasons are that those cores have less idle time, and that a training on four
validators never runs relays or bundles.

## What went wrong on the way

- **Lowering the priority at the start** made building the genesis take 4.2 CPU-seconds in place of 2.4, and 8.0 with the cache. That work
  fills the core, and is mostly SHA-256, which is fast only once C2 has compiled it. Now the priority falls when the validator first serves.
  All three rows above were then ready 6 to 8 s after their start.
- **The cache slowed the steady state.** The JVM holds back methods that were only lukewarm in training, for 250 times the usual count,
  and a training of 12 s leaves most code that runs once a cut lukewarm. At 1,900 a second the loop used 28.9 CPU-seconds in 103 s, against
  27.2 without the cache. With both delay factors at 1 it used 26.9. These ran side by side in one network, once.

## What was not kept

| Option | Result |
|---|---|
| The quick compiler alone | Calm after 5 s, but the genesis took 7.6 CPU-seconds, and execution half as much again |
| The cache without eager compiling | 538 / 1269 and 549 / 785 in the first 2 s, against 389 / 536 and 530 / 869. It saves no CPU before the validator is ready |
| Profiling only while C2 is idle (`Tier3DelayOn=1`) | 935 / 1497 in the first 2 s: no gain |
| No uncommon traps (`PerMethodTrapLimit=0`) | 27 deoptimisations in place of 133, but execution costs 15% more for ever |
| Mapping the cache without relocating it | 20 MB more are shared between processes, but resident memory is the same, and addresses become predictable |
| A rehearsal inside each validator | Not built. It would put the prover and a workload into every validator, cost each start what the cache costs once, and help only if clients stayed away meanwhile |
| Training at `devnet up`, or at a validator's start | It takes 37 to 60 s on that busy machine, and 69 s on two of its cores, which neither a newcomer nor a restart should wait. Formatting is the one moment when nobody is waiting |

## What is left

The start of a first flood still deoptimises about 125 methods, although the training includes a small flood. With 3,000 hostile
deployments a second, the honest p99 of the worst second was 1,220 to 1,353 ms with neither measure, and 635 to 1,317 in six runs with both.
Two pairs of runs suggested that the usual delay factors halved that. Three more pairs showed that it was noise.
