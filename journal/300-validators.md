# Release 0.6.0 on 300 real validators

## The questions

Nothing since 0.5.0 has run on more than [96 validators](96-validators.md), and those had two cores each. One machine holds 32 at most. The targets name 300, and a member's links, votes and handshakes grow with the committee.

1. With one core each, at the peak: what are the waits when quiet, under a flood, when 99 die and return, and at a change of committee?
2. Does every receipt survive a power cut everywhere that drops unsynced writes? The new store has met only simulated ones.
3. With two cores each, do they carry 10,000 a second?

A short first run asks the first two while there is still time to mend what it finds. The release's commit then answers all three.

Times are in ms, and each figure is one run. Waits are over all four regions' records.

## The first run

Commit `a549d0a6` ran on 80 virtual machines of 4 cores, with a core for each validator, and one machine of 8 for each region's load. Hosts stole up to 38% of a machine's time, and mostly under 5%. It cost 109 core-hours.

| At the peak | Seen |
|---|---|
| Plain, 100 quiet seconds: p50, p99; the worst second | 396, 517; 591 |
| A flood's first five seconds: p99 | 1,417, 1,423, 1,055, 777, 632 |
| Services from here on. 99 are killed: the worst second; later ones | 968; 716 to 926 |
| They return: the worst second; the usual median; the last machine ready | 904; after about 35 s; 40 s |
| 99 are paused for 8 s: the longest silence; the worst second | 1,190; 1,688 |
| 24 are wiped: the last machine ready | 71 s |
| A change of committee: the longest silence; the worst second | 901; 1,642 |
| A power cut everywhere: from the restart to a receipt | 18 s |

The witness and all eight audits of those two loads were clean. After the power cut 3,060 deployments were past the client's 30 s of patience, and the waits took 20 s more to settle.

**A return has no one cause.** In 15 s of one, the compilers took 5.3 s of its core, the loop 3.0 and execution 2.9. Opening the store took 1.4 of those, and the fetched keys 1.0. We left it alone.

**5,000 services a second is past the limit of one core at 300**, though four validators carry 8,000. Two short runs, which were not audited, had medians of 830 to 1,020 and p99s of 7 s and more.
A validator used about 0.67 of its core, of which links and votes took 0.19. The machines' tunnels and stolen time took most of the rest, and a fifth of the machines had under 10% idle.
The slow deployments had been turned away twice. The 9 s that most of them waited fit the pauses between tries at the load's 13 preferred validators, but we did not confirm that.

## The release candidate, on one core

Commit `c85f6f3f` ran on such machines, with plain contracts. Hosts stole 3% of the median machine's time, and 34% of the worst one's. It cost 145 core-hours. [Performance](../docs/performance.md) has the targets' rows. All eight audits were clean.

| Ten quiet minutes | us-east | us-west | europe | asia | All |
|---|---|---|---|---|---|
| p50, p99 | 389, 448 | 389, 513 | 389, 459 | 474, 523 | 397, 510 |
| The worst second's p99 | 575 | 1,005 | 808 | 876 | 791 |

Five of the 600 seconds were over 700, all within 43 s. A validator used 0.25 to 0.43 of its core, and the median one 0.31.

| Then, in one load of 400 s | The longest silence | The worst second's p99 | Until its victims served |
|---|---|---|---|
| Two floods of 15 s, of which over 99% was sent | | 1,123, and 749 | |
| 99 are killed for 25 s | 1,109 | 852, and 1,249 in the second before their start | |
| They return | | 1,204 | 13 to 104 s, and 27 for the median one |
| 99 are paused for 8 s | **9,907** | 10,857 | 8 s |
| Asia's 75 are cut off for 12 s | 1,078 | 1,720 | 26 s |
| 24 are wiped | 1,167 | 1,550 | 17 to 37 s, and up to 149 s for old receipts |
| A change of committee | 883 | 1,675 | |
| A power cut everywhere, for 4 s | 27 s | 5,439 went unserved | 73 s until the last was ready |

**The witness found no loss and no wrong answer in 338,308 deployments, but its verdict was "not clean".** Five validators, on two machines whose hosts stole 12 and 15%, were still out a minute after their start, which breaks `serves-again`.
The pause came at that moment, so 104 were out and the network stalled until it ended. The witness took that for a fault within the limit, and counted it against `progress-resumes` and `waits-recover`.
Those whose logs we read fetched changed keys again and again, and fell behind each time. That is [a known issue](bugs/slow-return.md).

## The release candidate, on two cores

It ran on 152 machines of 4 cores, with services at 10,000 a second. The three runs followed each other on one network, and cost 192 core-hours.

| Run | p50, p99 | Unserved | Audits |
|---|---|---|---|
| 120 s, after a first minute that rose to the rate | 812, 27,358 | 9,533 | Clean |
| 120 s, warm | 696, 2,609 | 0 | Three clean, and one unfinished |
| 95 s, with the experiment below | 668, 3,996 with its ramp | 0 | None |

Warm, the median validator used 1.07 of its two cores. One of three profiles had the tree at 0.12, deployments' signatures and links at 0.11 each, votes and contracts at 0.09 each, and the collector and decoding at 0.08 each.

- **The usual second is already near the target.** Its median was 600 to 700, and its p99 850 to 1,050. By the median validator's means, the door took 35, its lane 35, ordering 455, the run 49 and certifying 153. 96 validators had a median of 450.
- **Any slower spell passed the doors' limit, and then waits jumped to 9 s.** That was [the clients' route for retries](bugs/retries-follow-one-route.md).
- **In the cold run, changes of leader made it worse.** Three times a validator objected that the leader left it out. Twice the next leaders were then skipped as late, which took up to 4 s. We did not find whether the objector or the leader was the slow one.
- **A failed idea: let the loop go first.** We gave the checking, running and saving threads nice 10 in every other 15 s. The medians were 669, 664 and 665 with it, and 779, 638 and 771 without. That is within the hosts' own swings, so it was not built.

One more run asks what the mended route gains, which rate passes, and whether services survive a power cut at a high rate.

## The last run, on two cores

Commit `826e894c` differs in the clients' route, and not in the validators' path. Its 152 machines were slower: hosts stole 4% of the median one's time, 16% or more of a tenth's, and up to 55%. It cost 217 core-hours.

| Services, in this order | p50, p99 | The worst region's p99 | Unserved |
|---|---|---|---|
| 7,500 a second for 120 s, after a first minute that left 2,262 unserved | 779, 4,640 | 8,286 | 9 |
| 10,000 for 120 s | 838, 3,639 | 9,405 | 17 |
| 5,000 for 120 s, beside the eight audits of those two | 585, 1,230 | 1,286 | 0 |
| 3,000 for 25 s and then the peak, with a power cut everywhere in the 40th second | No receipt for 20.5 s | 24,027 | 0 |

All sixteen audits were clean. Those of the first three rows could not ask 2 to 8 validators, which had fallen behind. The power cut's asked all 300.
The witness gave no verdict, since it begins only when all are ready. The cut came 15 s later than we meant, so it did not meet the high rate.

- **No rate passed on two cores.** We tried none under 5,000. That run's worst seconds came with a change of leader.
- **The mended route seems to remove the jump, and not the miss.** Seconds with a median of 750 to 900 had often had a p99 near 9,000. Now nearly all had 1,000 to 1,700, except just after a slower spell. The machines differed, so this is no comparison in turn.
- **Once the median passes 1 s, retries still wait for the spell to end,** by design. One of 20 s set the second row's p99.
- **A cold network again lost leaders in a row:** six in 17 s, three by objections and three as late. [That is still open](bugs/waits-near-the-limit.md).

**A wrong guess:** we expected the figure of 96 validators to hold at 300, since the CPU for a deployment does. But every stage's wait grew, with cores that were little over half busy.
What we would try next is to stop a validator that is itself behind from objecting, to shorten the collector's pauses, which took 6% of the time, and to have clients leave a slow door before it refuses them.
