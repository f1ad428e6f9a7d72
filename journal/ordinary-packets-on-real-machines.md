# Ordinary packets, on real machines

## The questions

0.7.0 ran once with packets of 1,500 bytes. Ordering took twice as long, and a fifth of the load was shed, but those hosts were also noisy. One machine has neither their costs for each packet nor their stolen time.

1. On 96 validators of two cores at 10,000 a second, with such packets and 0.1% lost, what is the wait, beside 0.7.0's on the same machines?
2. Which stage and which thread pay for it?

## The runs

24 machines of eight cores held four validators each, and eight smaller ones sent the freight workload's services. The load rose for 40 s, and then stayed at 10,000 a second for 80 s. Each build ran once, in turn. The hosts were 92% busy, and TCP was BBR.

| Seconds 50 to 120 | `2a914ec6` | Release 0.7.0 | Target |
|---|---|---|---|
| Unserved, in the whole run of a million | 0 | 31,240 | 0 |
| p50 of each ten seconds, in ms | 835 to 1,235 | 1,060 to 1,320 | 650 |
| p99 of the same | 1,240 to 2,260 | 7,755 at best | 1,000 |
| Ordering; certifying | 500 to 635; 160 to 275 | 660 to 750; 180 to 205 | |
| Validators that trailed | 14 to 16 | 1 to 3, by its own measure | |
| Stolen: of the median host, of the worst | 5 to 9%; 44 to 54% | 3 to 7%; 15 to 25% | |

The first run's audit did not end in the 150 s that we gave it, and the second was not audited. The cluster took 38 core-hours.

**The target is missed, and small packets are not why.** The waits, the pace and each thread's CPU are those of [300 validators with large packets](full-load-faults-on-real-machines.md) on hosts as noisy. One host resent 1,332 of 4.3 million segments. The loop took 32% of a core at 2,800 a second as at 10,000, and at 96 validators as at 300.
