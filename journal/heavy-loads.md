# The protocol's limits under heavy loads

**The problem.** The protocol was tuned at 833 deployments a second. At 10,000 on 300 validators, or 30,000 on a few, some limits forbade the rate on any hardware, and some duties fell on one member.

## What grows with the committee

`tools/forecast 300 RATE SECONDS SCALE standard FAULT SEED UPLINK` runs the real consensus code on simulated cores and links. Execution is only a price, scaled here to about 40 µs a deployment. Each row is one short run.

| A second | Mbit/s | | p50, p99 | Cuts; frames each |
|---|---|---|---|---|
| 10,000 | any | Before | 471, 602 | 18; 567 |
| 10,000 | 500 | Before | 819, 1,499 | 13; 790 |
| 10,000 | 500 | **Forwarding shared** | 510, 648 | 19; 681 |
| 10,000 | 1,000 | The same, as 99 die with the leader's region | 697, 1,154; the third second's p99 is 760 | 15; 551 |
| 10,000 | 1,000 | The same, at about 66 µs, with 79% of one core | 632, 803 | 16; 524 |
| 20,000 | 1,000 | The same, at about 25 µs | 488, 625 | 30; 907 |

Each validator sends 25 Mbit/s on average at 10,000. But a bundler also forwarded its own region's blocks to 74 neighbours, for four views: 460 Mbit/s. Under load it now hands each bundle to a neighbour, which costs a hop within the region. A bundle also leaves at 32 KiB, where it could reach 1 MiB.
The two were measured together.

A profile of the first row put the simulated validators' Java code at under 40 ms a second each, for about 2,500 blocks. Nothing in it grew with the square of the committee. It leaves out signatures, TLS and system calls.

One danger was found by reading. If one voter asked the leader for blocks, their lanes' blocks went with every cut for 3 s, through two relays a region. One paused validator could so triple all traffic. It now takes over a tenth of the voters.

**A question for real machines:** do 300 validators of two cores carry 10,000 a second when eight of them share one network card, and what do bursts of 74 writes then add to a round?

## The size of a cut

An honest cut held 320 KiB, and 4 MiB could await a certificate. Both now grow with the network's `cutCores`, which also sizes the ledger's work. Frames did not change, since 2 MiB was always valid.
In `HeavyLoadTest`, 16 MB a second on four validators queues for over 1.5 s within five seconds at one core, and waits under 0.7 s at six.

## The pace

Cuts slowed by the time that one took to run, over 25 ms. But that time grows with the slowdown. So any load over half a thread drove the pace on until cuts were full, even with cores to spare. The pace now follows the door's estimate of the time with no cut to run:
as usual while that is half, and twice as slow at a quarter.

| Four validators of one core, services, 8,000 a second | p50, p99 | Cuts a second | µs |
|---|---|---|---|
| By the time to run | 745, 1,941 | 10.6 | 113 |
| **By the idle share** | 532, 1,104 | 15.6 | 116 |

These are single audited runs, of 25 s after 45 of warm-up, with the compilers still busy. Both failed the limit of 1 s; the second's slowest answers were nearly all in its first two seconds.

Terms go to members whose cores have room, so a leader's own strain would seldom slow cuts. It now takes the lag that a quorum reports with its clocks, which is up to 3 s old. `StrainTest` shows it; it was not timed on real processes.

## History

It grows by 3.5 MB a second at 10,000, and its last hour had no budget. [A ceiling of 4 GiB](sizing.md#a-ceiling-on-history-which-lost) had let a flood prune everyone's receipts in four minutes.

| Option | |
|---|---|
| Close the door as the hour nears a budget | It makes the budget a limit on honest traffic |
| Only meter receipts' bytes | Done in the ledger, but it bounds the hour only at 18 GB for each core's worth of output |
| **A ceiling of 16 GiB, which never prunes the last 20 minutes** | Chosen. The hour holds to 13,000 a second, and no flood reaches inside twice a usual window |

Past 40,000 a second, 20 minutes are more than the ceiling, and [the ration](../network/validator/README.md#a-small-disk) still guards the disk.

Writing history took 7.1 µs a deployment at 8,000 a second in one of the runs above and 5.4 in the other, against a budget of 4. Encoding takes 1.0, indexing 1.3, writing 0.6, catalogs 0.6 and clients' look-ups 0.6. Most of it is cache misses on receipts that were made on another thread.
Keeping each receipt's bytes from when it is hashed would save the first. That was not built.

## Questions for 96 real validators

One machine holds at most 16 validators of two cores, and the one-machine rates do not all hold yet, so 300 are not due. 96 on 24 machines are the fewest that have four regions, relays, bundlers and a third to kill, with cores of their own.

1. What does a member of a large committee spend at the peak, and at which rate does it fail with two cores?
2. Does a term's end still make a bad second, and in which stage?
3. What do a third's death and return cost, when cold processes share no core with voters?

[The answers](96-validators.md) are in their own entry.
