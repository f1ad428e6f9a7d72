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
