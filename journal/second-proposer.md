# A second proposer in the far region

## The problem

With no fault, Asia's users set the p99. Their blocks travel 83 ms to the leader before anything else begins.

## What was built

The leader appoints a **deputy** in its farthest region. Every 50 ms the deputy signs a numbered part with that region's blocks, and sends it to everyone through relays.
The leader's own part names the deputy's by number, before it has arrived. Each validator joins the two into one cut, and votes on its hash by the usual rules.
If a part is 150 ms late, the leader signs an ordinary cut for that view, and appoints another deputy.

| Form | Commit |
|---|---|
| Leaders hand their terms to us-east, which is then the best place | `35b713a6` |
| Leaders stay in us-west and Europe | `9b18da61` |

Both run with `-Dtollgate.deputy=true`, and "today" below is the same build without it. **Both shorten the usual p99, and both were removed.**

## Figures

p50 / p99 in ms, at 833 a second sent unevenly to the doors. The simulator is the rig of `tools/forecast`, at 1.5 times its costs. Where there were several seeds, the row is the one with the worst p99.
On a noisy machine a host takes a third of the core, in slices of 15 ms on average, in one second of ten. That is a guess at real hosts, and has no long pauses.

| | All | us-east | us-west | europe | asia | Core used |
|---|---|---|---|---|---|---|
| **300 simulated, steady, 5 s** | | | | | | |
| Today, two seeds | 420/531 | 413/465 | 405/460 | 420/463 | 497/546 | 44.3% |
| Led from us-east, two seeds | 419/461 | 351/387 | 428/461 | 427/462 | 434/466 | 44.8% |
| Led from us-west | 431/487 | 417/461 | 405/447 | 449/484 | 453/498 | 45.2% |
| **300 simulated, noisy, 10 s** | | | | | | |
| Today, two seeds | 429/547 | 422/482 | 412/469 | 427/492 | 505/568 | 47.2% |
| Led from us-east, two seeds | 422/486 | 356/416 | 429/490 | 430/491 | 437/494 | 48.3% |
| Led from us-west | 433/506 | 418/483 | 407/464 | 454/517 | 454/509 | 48.6% |
| **40 simulated, noisy, 90 s, three seeds** | | | | | | |
| Today | 411/532 | 403/476 | 405/480 | 404/488 | 488/564 | 49.3% |
| Led from us-east | 407/478 | 346/413 | 417/482 | 419/481 | 426/500 | 49.6% |
| **4 real processes, 40 s** | | | | | | |
| Today | 370/440 | 366/407 | 352/401 | 362/410 | 410/449 | |
| Led from us-east | 359/403 | 294/334 | 363/404 | 369/412 | 364/383 | |
| **12 real processes, short of cores, 300 a second** | | | | | | |
| Today | 495/835 | 467/824 | 454/793 | 488/842 | 542/866 | |
| Led from us-east | 605/1,229 | 564/1,094 | 607/1,275 | 613/1,316 | 634/1,225 | |

Each real row is one run of the plain freight workload with `--regions four`, and its audit was clean. The processes shared six cores with the load, on a busy machine. With twelve, the generator fell behind too, so that pair is weak evidence.

| The worst second's p99, simulated, one seed | Today | Led from us-east | From us-west | And given up after 60 ms |
|---|---|---|---|---|
| The deputy falls silent | 533 | 939 | 879 | 768 |
| It pauses for 100 ms | 509 | 498 | | |
| For 200 ms | 503 | 901, and a skip | 989, and a skip | 824, and a skip |
| For 400 ms | 508 | 1,245 | | 806 |
| Every deputy withholds a part a second | 511 | 1,152, and skips | 988, and skips | |
| 99 are killed, with the leader's region | 1,067 | 1,033 | | |
| The same, silent | 1,253 | 1,260 | | |

The last two rows, and the first two figures of the first, are for 300 validators. The rest are for 40. Today the same fault strikes a member in Asia.

## Why it was not kept

It gains 37 to 70 ms at the p99, and about nothing at the median. With leaders where they are it gains about 40, and the median loses up to 11. CPU is no objection. These are:

- **A part cannot be optional.** The gain comes from naming a part that the leader has not seen. If it is late, some have voted for the joined cut and others for the leader's second, and the term is lost. Giving up sooner only moves that window. A leader may pause for 300 ms with no skip; a deputy may not for 200.
- **A lying deputy ends an honest leader's term,** and leaves no proof. All of Asia may lie within the fault limit.
- **The larger gain needs every leader in one region.** That is a quarter of the committee, so a leader must yield on the word of a fifth. Then 61 liars of 300 could draw every term. Today it takes two-fifths, which liars cannot reach.

The p99 on real machines has been set by [a few bad seconds](stand-ins.md#the-bad-seconds-at-the-first-change-of-leader), and this adds a source of them.
It would be worth another try with a way to drop one view without ending its term, which is a change to the voting rules.

The experiment also lacks a limit on who may send parts, an idle pace, a rule for peers of release 0.5.0, and tests.

## Cheaper ways that were tried

| 40 simulated, steady, one seed | All | asia | Core used |
|---|---|---|---|
| A cut every 50 ms | 400/503 | 477/515 | 46% |
| Every 40 | 399/504 | 479/515 | 51% |
| Every 33 | 394/503 | 476/512 | 56% |

**Wrong guesses.** Shorter cuts should have taken 10 and 17 ms off the p99, and I did not find where that went. An event model had said that noise would leave two proposers a gain of only 20 ms; short thefts took little of it.
[Short receipts](short-receipts.md) remain the safe way to spare Asia 65 ms.
