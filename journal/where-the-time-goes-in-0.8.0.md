# Where the time goes in 0.8.0, and what its limits did

A model made one run of `6b83881e` on default options: 300 validators of two cores, four to a virtual machine, in four regions, with packets of 60,000 bytes. Eight more machines sent the freight workload's services.
Hosts stole 4% of the median machine's time, and up to 78% of the worst one's. Two of the eight generators were late at some time, by up to 160 ms.
All eight records were audited against 4.4 million receipts, and were clean. 79 validators were still fetching old receipts when those audits began. The phases come from each validator's metrics, and the shares of time from the kernel's counters for each thread and machine.

## At 10,000 a second, seconds 60 to 120

None of 600,000 went unserved. Times are in ms.

| The wait | Measured in the usual second | The limit | How that was counted |
|---|---|---|---|
| Typical | 604 | 300 on the wire alone; 400 in all | Four one-way trips to a quorum, from the round trips. Batching, syncs and the run add 100, by estimate |
| The slowest 1% | 865. The worst second had 1,423 | 390; 540 | The same, from asia |

| Each validator's mean for a phase | Half of the validators | Nine-tenths | The last | The long tail |
|---|---|---|---|---|
| At the door | 28 | 65 | 285 | 220 |
| Waiting for its lane's block | 33 | 51 | 68 | 17 |
| From the block to a final cut | 412 | 444 | 486 | 42 |
| From the final cut until it has run | 51 | 117 | 1,983 | **1,866** |
| Certifying | 132 | 172 | 213 | 41 |
| From submission to receipt | 622 | 708 | 2,309 | 1,601 |

These are means over the minute, and not one cut's times. 9 to 13 validators were not ready at any one time, and took few deployments, so the last column understates them.

| Share of a machine's time | The median machine | Nine-tenths |
|---|---|---|
| Computing, outside the kernel | 47% | 54% |
| In the kernel, which sends and writes | 16% | 17% |
| Waiting for the disk | 1% | 1% |
| Stolen by its host | 4% | 19% |
| Idle | 30% | 37% |

The first two include the test network's tunnels. A median validator used 114% of a core: 36 to run cuts and 12 to assist, 30 in the loop, 14 in checks, 7 for history, 6 in the collector and 5 in the compilers.
It sent about 5 MB a second, and wrote 22. A sync took 3 ms. The thread that runs cuts waited for a core half as long as it ran.

**A request mostly waits for others:** 544 of its 622 ms are ordering and certifying, about 300 of them on the wire. That is within twice the limit.
**The last machines were slow ones.** Of the 30 that took longest to run a cut after it was final, 22 were on machines that had 14% or more stolen, and the five last on two with 58 and 68%. One of the other eight had seven times the median's clients.
**What is far from its limit is CPU:** 114 µs for a deployment, against a roofline of about 26, which is the sum of an estimated floor for each stage. It sets the rate, and it is why a slow machine falls behind.

## At the limits

| Seconds | What was done | What happened |
|---|---|---|
| 120 to 150 | 20,000 a second | 13,259 a second were carried, on machines that were 13% idle. 96,788 of 600,000 went unserved. **Up to 72 validators were not ready, of the 99 that may be out,** and 50 s passed before all but the usual ten were back. A leader was replaced for being late. The usual wait came back 14 s after the load fell |
| 210 | One validator left the committee | None unserved, and a silence of 1.0 s. **The worst second's p99 was 8.0 s, and five seconds were over 2.** 260 validators voted to skip the new epoch's first leader. A slow one was 1,000 cuts behind, and ran old cuts at two a second for 52 s after it knew that the epoch had ended |
| 290 | All 75 of us-west lost their disks, and started empty 10 s later | None unserved, and the usual second's p99 was up to 1.4 s. They served after 38 s at the median. **Three took over the promised 60 s, and the last 101.** None was `ready` while the load ran. All were after 199 to 221 s, 80 s after it had ended, whatever their machine's speed |
| 655 to 700 | The brief's flood: 10,000 hostile a second, beside 833 plain | **It held.** None unserved. Each generator's p99 was 469 to 565, and the worst second's 960. Four of the eight records were audited, and were clean, with every validator answering |
