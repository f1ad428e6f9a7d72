# Against BFT-SMaRt

**The target** is twice BFT-SMaRt's rate with 4 and with 16 replicas, on the same cores and with signed requests. There have been
three races. In the latest:

- **With 4**, Tollgate answers 2.4 times as many, and runs 2.1 times as many. But its room for programs is then full, so 11% are refused,
  and one audit in three found unjustified refusals, whose cause was mended afterwards.
- **With 16**, it answers 5,000 a second, which is 2.1 times BFT-SMaRt's best run. At 6,500 it failed all three runs. The goal of 5 times is missed.

## The third race

A quiet 32-core virtual machine (AMD EPYC, family 25), loopback, JDK 25. Replicas shared 12 cores, and clients had 18 others. The systems
took turns, and had the same heap options: `-XX:+UseTransparentHugePages -Xmx3g`, starting at 3 GiB with 4 replicas and at 1 with 16. That
is more than a validator's usual 768 MiB. Each was loaded for 35 s with 4 replicas and 55 s with 16, and then measured for 15 s. Tollgate was at
`4a70433`, untrained, with 200,000 purses, and its load rose in steps during that time. The rest is as in the first race's method.

| Replicas | System | Offered | Answered a second | Refused | p99, ms | Cores | Audit |
|---|---|---|---|---|---|---|---|
| 4 | BFT-SMaRt | 400 clients | **9,327, 9,340, 9,620** | | 75, 73, 72 | 11.1 | |
| 4 | Tollgate | 22,000 | **22,056, 22,609, 22,395** | 11.6, 10.6, 11.8% | 917, 1,063, 1,652 | 9.2 to 9.8 | **29 violations**, clean, clean |
| 4 | Tollgate with a room of 2 GiB, at `55925f5` | 23,000 | 23,019, 23,105, 23,044 | 1.3% | 390, 409, 363 | 8.5 to 9.3 | clean |
| 16 | BFT-SMaRt | 1,000 clients | **2,008, 2,058, 2,354** | | 1,068, 1,017, 862 | 12 | |
| 16 | Tollgate | 6,500 | 5,999, 6,445, 5,429 | 25, 17, 36% | **14,548, 7,914, 21,299** | 12 | clean; 49 unserved in the third |
| 16 | BFT-SMaRt, once more before the next row | 1,000 clients | **2,374** | | 878 | 12 | |
| 16 | Tollgate at `c4ec2db`, three runs in a row | 5,000 | **5,049, 5,049, 4,981** | 1.3% | 625, 478, 607 | 10.4 to 11.0 | clean |

Answers above what was offered are a backlog being worked off. The row with the larger room is from a build with that one constant changed,
on another occasion. The last two rows are from a third; with the warm-up included, that p99 was 1,516, 1,870 and 2,543 ms. BFT-SMaRt did no better with other numbers of clients: 9,564 with 800 on 4 replicas, and 1,940 with 480 on 16.

**The processor matters.** BFT-SMaRt reached 15,213 and 3,227 in the second race, on a newer one (family 26). Do not divide this race's
figures by those. On that machine, while it was shared, Tollgate answered 21,000 a second five times with a p99 of 363 to 707 ms on under 8.2 cores. Its limit there
was not found, and twice 15,213 has not been shown.

The gains since the second race are in [signatures](signatures.md) and [execution speed](execution-speed.md).

### The room is the first limit with 4

Each open auction counts as 24 KiB of a room of 256 MiB, so the freight workload fills it at about 16,000 a second. Past that, openings are
refused and so are their bids. Refusals are cheap, so those answers flatter the rate: 19,457, 19,666 and 19,403 a second ran. With the larger room nothing
is diluted, and the rate is higher still, since the door then doubts no one.

The violations' text was not kept, but five more runs at 21,000 gave 86, 46, 0, 50 and 0. All that were listed were `queue-full` refusals on a single purse,
at one or two heights, of deployments that the purse could afford. The likely cause is in [the merge rule](../ledger/README.md#the-merge-rule): a
deployment that waits for funds holds its place, all behind it on that purse wait too, and past 256 they are refused for good. It was seen only
with the room full. Since `c4ec2db` the merge accepts what a purse can pay when there is no room to wait. The three seeds that had failed were then clean, with
none unserved and a p99 of 500, 644 and 336 ms. Two of them were first run while other work filled the machine, which left 29,223 and 87,006 unserved, also with clean audits. A seed fixes the workload
but not its timing, so this is evidence and not proof. The race with 4 was not repeated.

### The limit is a cliff

Single runs while looking for the rates, with shorter or equal warm-ups. None was audited.

| Replicas | Commit | Offered | Answered a second | p99, ms |
|---|---|---|---|---|
| 4 | `a241c57`, with the usual heap | 20,000 | 19,864 | 480 |
| 4 | `a241c57` | 24,000 | 26,553, catching up | 7,131 |
| 4 | `a241c57` | 26,000 | 15,213 | unserved |
| 16 | `9a60c6f`, with a wider door | 6,000 | 5,901 | 628, worst second |
| 16 | `abb7e7d` | 7,000 | 6,994 | 891, worst second |
| 16 | `a241c57` | 7,500 | 5,726 | 17,867 |
| 16 | `a241c57` | 9,000 | 5,733 | unserved |

Past the limit, late endorsements and resent copies add work, and the rate falls by a fifth to a third. With 16, two early commits carried what
the release could not. The compiler took 7 µs a deployment in those runs and 15 in the release's, but whether that is the cause or an effect was not found.

## The second race

At `97f15b8`, by the first race's method with little else running, the systems taking turns, and the last 15 to 20 s measured. Both targets were missed.

| Replicas | System | Offered | Served a second | p99, ms | Replica cores | CPU µs a request |
|---|---|---|---|---|---|---|
| 4 | BFT-SMaRt | 800 clients | **15,213** | 95 | 11.0 | 722 |
| 4 | BFT-SMaRt | 1,600 clients | 13,070 | 253 | 11.2 | 858 |
| 4 | Tollgate | 12,000 | **11,990** | 142 | 6.2 | 517 |
| 4 | Tollgate | 16,000 | 16,550, catching up | 2,785 | 9.2 | 576 |
| 4 | Tollgate | 19,000 | 17,524 | 15,115 | 11.1 | 586 |
| 16 | BFT-SMaRt | 1,000 clients | **3,227** | 623 | 12.0 | 3,705 |
| 16 | BFT-SMaRt | 2,000 clients | 2,456 | 1,617 | 12.0 | 4,887 |
| 16 | Tollgate | 3,600 | **3,607** | 284 | 10.5 | 2,914 |
| 16 | Tollgate | 4,400 | 1,983, with 6,670 unserved | | 12.2 | |
| 16 | Tollgate | 6,600 | 3,139, with 18,922 unserved | | 12.2 | |

Every Tollgate run had a clean audit. The two are about level, although Tollgate also executes, syncs and certifies. With 16
validators on 12 cores, a rate past the limit while the compilers are still warming up does not level off but collapses:
the door admits more than the network can run, and waits pass the deployments' lifetime.

## The first race: method

- One 32-core virtual machine, loopback, JDK 25. All replicas shared the same 12 cores, and clients had 16 others.
- **Other work ran on all those cores throughout.** The load average is in each row. Rates are therefore lower bounds for
  both systems. The scheduler also shares cores by session, and each Tollgate validator has its own while BFT-SMaRt's
  replicas and clients had one between them, so a busy machine favours Tollgate's rate. Compare the CPU column instead.
- BFT-SMaRt at 681cec8c, its own `ThroughputLatencyServer` and client: 300-byte requests, 64-byte replies, ECDSA from Bouncy
  Castle, batches of up to 1,024, no disk, no execution, clients in a closed loop. Flow control and the request timeout were
  raised, and tracing was off. "Stand-in" is its mode 2, in which clients do not sign and replicas verify a fixed signature.
- Tollgate: `devnet up --purses 200000` with no delays, and the freight workload on a schedule, executed, synced and
  certified. The rate rose in two steps over 25 s and was held for 10 s before the measured part.
- Each row is one run, measured over its last 20 s. Below the first rows of each table, the two systems took turns.
  Tollgate's p99 is that of the worst second, so the columns are not quite alike.

## Four replicas

| | Offered | Served a second | p99, ms | Replica cores used | CPU µs a request | Load average | Audit |
|---|---|---|---|---|---|---|---|
| BFT-SMaRt, stand-in | 200 clients | 2,768 | 148 | 3.9 | 1,398 | 82 | |
| BFT-SMaRt | 800 clients | **5,106** | 328 | 5.4 | 1,055 | 86 | |
| BFT-SMaRt, stand-in | 800 clients | 3,691 | 474 | 3.9 | 1,061 | 80 | |
| Tollgate | 6,000 | **5,984** | 179 | 4.7 | 783 | 38 | clean |
| Tollgate | 10,000 | 10,361, catching up | 12,997 | 7.8 | 753 | 82 | clean |
| BFT-SMaRt | 1,600 clients | 4,483 | 1,057 | 4.5 | 1,003 | 125 | |
| Tollgate | 9,000 | 8,213 | 23,024 | 7.0 | 852 | 95 | clean, 47 unserved |
| BFT-SMaRt, stand-in | 1,600 clients | 781 | 4,383 | 1.4 | 1,799 | 122 | |
| Tollgate | 8,000 | 5,168 | 25,432 | 5.2 | 1,006 | 79 | **2,262 violations** |
| BFT-SMaRt | 800 clients | 1,872 | 1,025 | 2.6 | 1,374 | 92 | |

## Sixteen replicas

| | Offered | Served a second | p99, ms | Replica cores used | CPU µs a request | Load average | Audit |
|---|---|---|---|---|---|---|---|
| Tollgate | 2,500 | overloaded, 1,550 unserved | | | | over 100 | not run |
| BFT-SMaRt | 1,000 clients | 784 | 2,951 | 4.8 | 6,140 | 273 | |
| Tollgate | 2,000 | 1,999 | 304 | 10.5 | 5,260 | 104 | clean |
| BFT-SMaRt | 1,000 clients | **1,621** | 1,150 | 7.7 | 4,771 | 178 | |
| Tollgate | 2,400 | 2,420 | 607 | 10.2 | 4,234 | 136 | clean |
| BFT-SMaRt, stand-in | 1,600 clients | 312 | 7,188 | 5.0 | 15,839 | 253 | |
| Tollgate | 2,800 | **2,815** | 842 | 10.8 | 3,854 | 100 | clean |
| BFT-SMaRt | 1,000 clients | 377 | 5,429 | 4.2 | 11,109 | 216 | |

Best against best, with p99 under 2 s, the rates are 1.2× and 1.7×. By CPU a request, Tollgate does 1.3× and 1.2× as much.
Neither system's limit was found on idle cores, hence the second race.

## Where Tollgate's time went in the first race

| Share of one validator's CPU, by `perf` | 4 validators at 6,000 | 16 at 2,500, overloaded |
|---|---|---|
| Ed25519, in native code | 27% | 14% |
| Merge, run and state hash | 21% | 11% |
| The loop's Java: consensus, HTTP, the door | 11% | 12% |
| BLS votes | 8% | 15% |
| Collecting garbage | 8% | 4% |
| The loop's system calls | 5% | 4% |
| The optimising compiler | 2% | 23% |

In both systems every replica checks every signature, which sets a floor. At 16, each validator has three-quarters of a
core and its loop takes about a quarter of a core whatever the rate, so the cost of a request falls as the rate rises. Slower
cuts under load, and checking each signature on fewer validators, are the two ways left to gain a factor of two.

## What overload showed in the first race

- One collector thread paused validators for 41% of the time at 13,000 a second. Fixed: see `jvm-options.md`.
- Once waits pass the client's patience, resent deployments are looked up in the history. Each lookup decoded a whole cut,
  which took a third of a core and deepened the overload.
- In the worst run the audit found 2,262 refusals unjustified, among 54,987. All 50 that it listed were "too many deployments
  are waiting". The likely story is bids that came before their auction's opening and filled the merge's waiting room.
  That run was not repeated, but `MergeCasesTest` shows that the merge did refuse such bids for good. It now leaves them
  unjudged, and their lane brings them again: see `merge.md`. The audit's rule is unchanged.

## The race of 0.4.0

BFT-SMaRt `681cec8c` ran signed requests of 300 bytes from 400 clients, and Tollgate `61d9d924` ran freight with default options, audited. They took turns, with the replicas on one machine of 8 cores and the clients on another.

| Replicas | BFT-SMaRt, a second | Tollgate, a second |
|---|---|---|
| 4 | 4,249, 4,150, 4,816 (p99 204 to 266 ms) | 5,500 (p99 at most 407 ms). At 6,500 the p99 was about 2 s |
| 16 | 278, 723, 507 (p99 2 to 12 s) | 1,200 (p99 0.6 to 2.3 s) |

At 4 replicas we carry 1.1 to 1.3 times as much, with a longer wait, so the aim of twice is missed. At 16 it is 1.7 to 4.3 times, on a machine that both overload.
