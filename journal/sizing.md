# Sizing a validator by what it is given

**The problem.** The heap was 256 to 768 MiB and the tree's cache 208 MiB, on any machine. A profile of 0.5.0 put the collector at
29 to 49 µs a deployment, and at 5 to 8 with a fixed heap of 2 to 4 GiB. Every validator of a devnet also sized its pool for the whole machine.

## The heap

Four validators of one network, each on one pinned core and with other options, 2 million purses, the regions' delays and plain
contracts. One unaudited run on a machine with a load average of 75, so trust the medians and not the longest pauses.

| | Heap at 833, MiB | Median pause at 833, ms | µs at 833 | Median pause at 3,000 | µs at 3,000 | Resident at the end, MiB |
|---|---|---|---|---|---|---|
| 0.5.0's options | 256 | 10 | 20 | 20 | 22 | 490 |
| `-Xmx3g`, no trimming | 1,736 | 22 | 4.4 | 47 | 20 | 1,353 |
| The same, `GCTimeRatio=24` | 2,108 | 22 | 4.7 | 38 | 6.6 | 1,489 |
| `-Xms3g -Xmx3g` | 3,072 | 27 | 3.6 | 62 | 14 | 1,275 |

I had expected a higher limit and G1's own growth to do. But G1 lowers its threshold for growth as the limit rises, so it took
2 GiB while loading the genesis. A large heap doubles the pauses at the peak, to save 1.3% of a core.

**Chosen (`f3bd55cd`).** The JVM sets the limits: three quarters of the memory, and a collector thread for each core. A launcher of several
validators only tells each its share. G1's growth is off. `HeapSizer`, which replaces `HeapTrim`, grows the heap to ten times what it
holds once collecting passes 4% of the time, and gives it back when a small heap would stay under that. From 833 a second to 3,000 and back,
heaps given 4 GiB went from 257 MiB to about 1,750, and 45 s after the load fell their processes held under 500 MiB.
Growth for speed stops at two thirds of the limit, since 768 MiB of heap, 192 of buffers and 118 of the JVM's own exceed 1 GiB.

## Alone against its parent

Three runs each, in turn, on a machine of 32 cores that ran four such networks at once and nothing else: `tools/stages --warm-up 27
--seconds 22 --no-profile`, plain contracts. The collector's time is the sum of its logged pauses. Every audit that ended was clean.

| | Parent, `bca17324` | `f3bd55cd` |
|---|---|---|
| **833 a second:** p99, ms | 558, 637, 516 | 500, 709, 632 |
| Median pause; longest | 9, 10, 10; 49 | 8, 10, 11; 42 |
| Most resident, MiB | 636, 451, 473 | 761, 452, 457 |
| **3,000, given 4 GiB:** collector, µs | 23, 32, 26 | 12, 14, 16 |
| All CPU, µs | 322, 424, 326 | 296, 313, 434 |
| Median pause; longest | 23, 28, 25; 92 | 64, 83, 77; 168 |
| p99, s | 2.4, 26, 2.5 | 14, 20, 30 |
| Most resident | 639, 586, 594 | 1,118, 1,016, 1,022 |
| **3,000, given 1 GiB:** collector, µs | 24, 29, 27 | 22, 25, timed out |
| p99, s | 5.2, 27, 3.5 | 22, 22, timed out |
| Most resident | 645, 607, 582 | 620, 629, timed out |

**The collector's cost halved, short of the 5 to 8 µs hoped for, and these runs show no gain in rate.** Pauses at the peak are unchanged, and the p99s overlap.
The experiment was badly sized. Every core was full at 3,000, after so short a warm-up, and no run at 5,000 ended within 110 s.
On those full cores the change had the worse p99 in two pairs of three. That may be noise, since the host held up two of its three runs, and the parent's one bad run. It is not ruled out.
Three unaudited runs at 3,000 on the busy machine did not settle it: p99s of 772 and 2,129 ms with the change, and 1,202 without. The collector took 9 to 20 µs, against 18 to 22.
Next, search for each one's limit with one network at a time and a full warm-up. If the longer pauses cost more than they save, lower `GROWTH`.

## Other checks

- An idle devnet held 216 to 230 MiB a validator after a minute, against 206 to 211.
- A trained cache loaded under limits of 768 MiB, 1.5 GiB and 16 GiB.
- Given 1 GiB, through 12 s at 6,000 a second beside 10,000 hostile, no validator held over 649 MiB.
- Not measured: a real container's limit, the larger cache at full size, and several cores.

## A ceiling on history, which lost

The last hour is kept at any size: 12.6 GB at 10,000 a second, and a third more for indexes. `7a13ca81` kept it only up to 4 GiB, which holds the hour to 3,400 a
second. I reckoned that a flood would still leave 14 minutes, from the manual's 5 MB a second, and did not measure that. A reviewer, a model, reached 17 MB a second with
programs that return 57 KB. By that figure a stranger could prune everyone's receipts in four minutes, inside a deployment's usual window, for under a million tokens. So it was reverted.

History therefore still has no budget in bytes within the hour. Any ceiling that prunes by age lets the loudest sender decide how long others'
receipts last. Untried: price or meter a receipt's bytes, so that the hour itself is bounded, or refuse large results when the hour nears its budget.

## Measured again

Once [snapshots had stopped copying pages](logging-changes.md): four validators of one network, each on a quiet core with 4 GiB and other options, for 45 s after 35 of warm-up. Single, unaudited runs.

| Pauses | Young, MiB | Median, longest ms | µs a deployment |
|---|---|---|---|
| **Services, 6,000 a second: as it is** | 340 | 37, 60 | 2.8 |
| A heap of 2 GiB, 7% of it young | 140 | 39, 58 | 5.9 |
| The same, promoting at once | 140 | 54, 85 | 7.3 |
| 3% young | 60 | 28, 60 | 11.6 |
| **Plain, 3,500 a second: as it is** | 340 | 27, 81 | 3.2 |
| A heap of 400 MiB | 80 | 16, 49 | 9.7, and markings |
| A heap of 2 GiB, touched beforehand | 350 | 24, 31 | 2.6, and 2.3 GiB resident |

**The sizing stays.** A pause is mostly the copying of objects, and grows far more slowly than the young generation. So a grown heap pauses a third or a quarter as long in all, for about 10 ms more each time.

**Full size is not settled.** A heap of 4.1 GiB has 800 MiB young, and paused for 89 ms at 5,000 a second, and up to 277 when overloaded. `-XX:G1NewSizePercent=7 -XX:MaxGCPauseMillis=50` gave medians of 45 and 82 and at most 138, at three times the cost,
in a run that was overloaded throughout, so it was not taken. Marking that heap takes over 3 s of the one core, and G1 leaves it so full that it soon marks again. `HeapSizer` does not count that time, and stops at two thirds of the limit. That is the next thing to change.
