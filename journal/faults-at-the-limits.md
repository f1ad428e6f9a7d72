# Faults at the limits, on real machines

## The questions

What hurts a committee of 300 is the spread of its machines: a tenth of them lose 20 to 70% of their CPU to their hosts. One machine holds neither that committee nor that spread, and the simulator charges only the costs that it is told.

1. At 10,000 a second on 300 validators of two cores, are the bounds met through twice the load, a change of committee, 99 killed and their return, and a region that returns with empty disks?
2. How long is the silence after a power cut everywhere that drops unsynced writes? That does not depend on there being 300, so 96 answer it.

## The run on 300

A model ran `d61959eb` once, on 76 machines of eight cores with AVX-512, with default options, a new seed and packets of 60,000 bytes. Eight more machines sent the freight workload's services for 510 s, and were never late by over 28 ms. Hosts stole 3% of the median machine's time, 20% at nine-tenths, and 52% of the worst one's. The cluster took 182 core-hours.
**All eight records were audited against 5.2 million receipts, and were clean.** 13 to 16 validators were still fetching when they were asked. 0.8.0 did not run beside it: its figures are from [other machines](where-the-time-goes-in-0.8.0.md), in [two runs](full-load-faults-on-real-machines.md#the-release).

Waits are in ms, by the second in which a deployment was due, and by generator. "Usual" is the median of those, and "worst" the greatest. Who was ready was sampled each 5 s.

| Seconds | What was done | Target | Measured | 0.8.0 |
|---|---|---|---|---|
| 60 to 100 | No fault: the usual p50, p99 | 550, 800 over all | **612**, 799. 9 to 17 were not ready | 604, 865 |
| 100 to 130 | Twice the load: the most not ready | 30 | 30 during it, and **36** after it | 72 |
| | Back to the usual wait | 10 s | About 9 s, though retries ran for 30 s | 14 s |
| | Carried | 16,000 | **11,397** | 13,259 |
| 170 | One leaves the committee: the worst second's p99 | 2,000 | **2,171**, and no term was skipped. **87** were not ready in one sample | 7,965 |
| 200 to 240 | 99 of the 299 are killed, us-east among them: unserved; the usual p99 | 0; 2,000 | **0.4%; 2,040** | 17%; none |
| 240 | They return: the median to serve; the last | 30 s; 60 s | **39 s; 280 s.** 16 took over 60 s | 45 s; 66 s, and once 171 |
| | Carried in the worst ten seconds | | **6,296**, and 25,017 went unserved | 7,186 |
| 330 to 360 | us-west is killed: unserved; the usual p99 | 0; 1,300 | 0; 1,009. The worst second had 4,184 | 0; 1,290 |
| 360 | It returns with empty disks: the median to serve; the last | 30 s; 60 s | **40 s; 114 s.** 6 took over 60 s | 38 s; 101 s |
| | Ready while the load runs, within 150 s | All | **15 of 75.** The median took 165 s, and the last 220 | None |

The longest silence of the whole run was 1.3 s. **The returns are no better than 0.8.0's, and their tails are worse.** An overload, a handover and a third away are much better, and each just misses its target.

### Where the seconds went

**With 99 away** the slowest survivor spent 97% of its time running cuts, with a fifth of its machine stolen, and the median one 46%. The network carried 9,533 a second, which is all that this survivor could run. So the target's second clause holds, and its first does not.

**Their return** cost more than their absence. For 15 s the survivors were still all needed, and also served 99 fetches. Ordering took 1,440 at the median validator and certifying 1,570, against 420 and 130 with no fault.

| Seconds from the start until it had | 99 with their disks: half; nine-tenths; the last | 75 with none |
|---|---|---|
| Fetched a snapshot | 13 did | 15; 19; 22 |
| Opened its state | 7; 12; 19 | 18; 21; 25 |
| Made its first leap | 18; 30; 62 | 20; 25; 39 |
| Voted | 27; 43; 104 | 26; 32; 40 |
| Served | 39; 82; 280 | 40; 54; 114 |
| Become ready | 66; 195; 428 | 165; 190; 220 |

A validator is at the present after about 20 s, and then needs as long again before cold code can keep up with the load. The six last were on two machines whose validators trailed with no fault too. They served only as the load ended, 270 s after their start.
A new disk had 360 s of history to fetch, and fetched it at about 2.5 times the speed at which it was made.

The logs also showed one slow validator [giving up receipts that its peers had](bugs/slow-validator-gives-up-owed-receipts.md). The causes of each miss, and what was changed after the run and so never ran on 300, are with [the overload](pace-of-nine-tenths.md), [the handover](a-handover-under-load.md) and [the returns](returns-at-full-load.md). The p50 of 17 s in the worst seconds of the return is not explained.

## The power cut on 96

The same build, on 96 machines of two cores, with packets of 60,000 bytes. The power went at second 91, and all were started 2 s later. The cluster took 33 core-hours. **No receipt was lost or changed: all eight audits of 1.4 million were clean.**

| | Target | Measured | [0.8.0's candidates](power-cut-on-real-machines.md) |
|---|---|---|---|
| The silence | 20 s | **20.8 s** | 33 s, and 36 with ordinary packets |
| Until the rate is back | 20 s | 8,700 a second after 13 s, and 10,000 after **43 s** | Over 30 s |

The median validator had opened its state 10 s after the cut, and the slowest 36 s after. All then waited for nine-tenths to answer. Afterwards the median validator spent 78% of its time running cuts, against 59% before, and its compilers waited for a core all the time. The p50 stayed over 1.2 s until the load ended, 70 s after the silence.

## Not tried

One fault during another, faults with a long queue, ordinary packets, and a soak.
