# Stand-ins for leaders that are away, far or slow

## The problem

The order of leaders is fixed, and a skip passed one term. That had three costs, each seen in a run:

- Silent leaders in a row cost a round of votes each: [6 s for 33 of 100](bugs/leaders-in-a-row.md), and 12.7 s for 60 of 300.
- A declined term cost a skip. On twelve real validators, [the slowest 2%](../tools/load/README.md#stages-of-a-wait) put the worst second there: a p99 of 836 ms against 540, and 162 ms of it in the wait for a cut.
- A slow leader kept its 50 s, and set everyone's pace.

## Options

| Option | Verdict |
|---|---|
| One skip vote covers many terms | Not built. It changes the voting rules and the log's meaning. A voter that wrongly counts a leader as silent is then barred from that leader's term, and after a blackout all would be |
| Reports that name the next leader, as part of running early | Not built: it would depend on running early |
| Each voter accepts whom it finds first, with no certificate | Not built. Whoever comes late cannot tell who leads, and would call the cuts forged |
| Nominate several, and let the candidates decide | Not built: any liar among them could split the term |
| **A quorum nominates one, and the sum goes with each cut** | Chosen. It changes only whose signature a cut needs, which the voting rules never relied on. A failed election costs 600 ms and binds no one |

A slow leader first resigned by a skip, which made one second's p99 979 ms where its slowness had made 590. So it now signs the rest of its term over, 16 views ahead, which costs nothing that shows.
My first sign of slowness was that a quorum certifies a cut before we have run it. That caught only the worst of the five leaders below that cost anything. Leaders now compare their lag with what peers report, as they do their distance.

## Figures

Unless it says otherwise, a figure is simulated, on the real consensus code, one seed each. Times are in ms.

| `tools/forecast 300 833 4 1.5 standard FAULT 1`: the worst second's p99; the next three | Before | After |
|---|---|---|
| `silence:60`: 99 silent, 60 of them leaders in a row | 12,709; over 9,000 | 2,279; 997, 722, 697 |
| `silence`: 99 silent, with the leader's region | 1,485; 831, 699, 700 | 1,472; 884, 687, 703 |
| `kill`: the same, killed | 957; 689, 704, 706 | 941; 692, 705, 696 |

In the first row the mandate comes 700 ms after the fault, and the first receipt at 1,690, so 1.5 s was missed at 300. The first cut took 490 ms to be notarized, where later ones take half that. [The cause was found later](after-a-skip.md).
With 160 validators the first receipt comes after 1,410 to 1,430, and with free CPU and 13 after 1,200.

On eight real validators at 100 a second, the leader and the next were stopped for 6 s. The longest silence was 755 ms, the worst second's p99 1,196, and the audit clean. That is one run.

Blocks that had gone round the dead leader were often lost at silent relays, and waited for their own timeout. Sending them to the new leader took the longest wait among 160 from 1,962 and 2,193 to 1,606 and 1,809.
At 300 it took `silence` from 1,941 to 1,514, and `silence:60` only from 2,458 to 2,349.

| 24 validators at 833 a second; the leader loses | Each second's p99 before | After it has handed over |
|---|---|---|
| nothing | 510 | |
| 9 ms of every 20 | 525 | it stays |
| 13 of 20 | 610 to 720 | 517 |
| 45 of 100 | 570 to 625 | 530 |
| 65 of 100 | 660 to 780 | 547 |
| 120 of 200 | 670 to 820 | 519 |
| 16 of 20 | 780 to 1,340 | it handed over only as the 8 s ended |

Those took 5 to 8 s from the first theft, when a leader had to be slow for 4 s. It is now 3. Until then its users do lose over 100 ms.

## What went wrong on the way

Each was found by a story that already existed.

- **The leader before always stood in,** and so led three terms of four. Now no one gains more than two by its place.
- **Voters disagreed,** since any frame counted as an answer, and a candidate's fitness changed from one caller to the next. Only an answer counts now, and unwillingness lasts 5 s.
- **The wait for a mandate began at one's own nomination,** so near voters skipped the term just before it came. That made a half-linked network wait 4.3 s.
- **Far leaders declined as soon as a fault loomed.** Their terms then fell to drawn members, who may be liars, and elections split more often. Only an unfit one does that now.
- **A stand-in's cut was a message of its own,** which the simulator's liars and lossy links passed over. It is now a field of a proposal.

**Costs.** A liar that answers the roll call still costs its second, and can be drawn again. One that claims to run 0.5.0 switches elections off, which leaves things as they were. The draw is public, so whoever can silence a run of leaders and all sixteen candidates of a term costs one more round.

## One delay

Deadlines were in microseconds, stretched in three ways by two backoffs. They are now multiples of one delay, with one backoff (`Patience`). Slow links count twice for every deadline, where they had for cuts alone.
This removed a backoff and two ways to stretch, but no file on balance, and the election added more lines than went.

Merging the two debts, for late cuts and for useless ones, was tried and undone: a region that lost one cut to silent relays then ran up both at once. Neglect stays beside objections, since liars in a row rely on its 300 ms.

## The bad seconds at the first change of leader

On 300 real validators two seconds near cut 1,024 set the p99. **The cause is still not shown.** One suspect was looked at: code that is compiled on the guess that terms never end.

Twelve real validators logged their compilers. In a usual two seconds each threw away 0 to 2 compiled methods. At the first plain change of leader all threw away 6 or more at once, among them the decoder, the router and the pacemaker, and the two leaders 14 and 35.
At the first skip each threw away 60 to 87, which a stand-in now spares them. On one core the optimising compiler runs at a low priority, so this may last seconds there.

Keeping the consensus package from that compiler did not help six validators of one core at 1,500 a second: the second of a skip had a p99 of 1,024 with it and 718 without, in one run each on a busy machine. It was not kept.
On real machines, `load` will now tell the two suspects apart: a cold leader shows as `toCut`, and cold voters as `certifying`.
