# Measuring by stage, and a generator that outruns the network

No stage is over a fifth of a deployment's cost, so each step of a rebuild moves the total by less than a busy machine's noise. That needs figures by stage, from
audited runs, and a generator that is not itself the limit. [The method](../tools/load/README.md#the-cost-of-a-deployment-by-stage) is in the manual.

## The instrument

| Option | Verdict |
|---|---|
| Timers in the validator | They would sit on the hot path, and could not measure 0.5.0. Not built |
| Flight Recorder | Started with the JVM it turns the trained cache off, and its samples leave out the collector's and compilers' threads. Not built |
| **async-profiler, attached from outside** | Chosen. Its stages came to 97.8 to 99.1% of the kernel's count in eight runs. Its own cost was not measured: `--no-profile` is there for that |

Files only grow, so their growth gives the writes by kind. At 500 a second, growth was only 2,200 of 5,500 bytes: the rest is put down to pages that each sync writes again.

## The baseline

`tools/stages --rate 3000`: four validators of one core, 60 s of warm-up and 120 s measured. 0.5.0 is `96d34575` and main `7e50c11c`. Each was run twice, with new seeds, and all six audits were clean.
The three ran side by side, not in turn, on six cores each of a 32-core AMD EPYC virtual machine, while the generator's trials below ran on the other 14. The machine waited for its host for about 5% of its CPU time.

| µs for a deployment, in each run | 0.5.0, plain | Main, plain | Main, services | kB allocated in the first: 0.5.0, plain, services |
|---|---|---|---|---|
| Contracts | 57, 59 | 58, 61 | 20, 19 | 15.8, 16.2, 6.5 |
| Merge | 15, 15 | 17, 17 | 8, 8 | 7.1, 7.5, 3.4 |
| Intake | 9, 9 | 10, 9 | 5, 5 | 2.5, 2.5, 0.8 |
| Tree | 21, 21 | 22, 21 | 20, 20 | 4.6, 4.6, 3.4 |
| Saving | 10, 6 | 10, 6 | 9, 6 | 4.8, 4.8, 4.5 |
| Receipts | 3, 3 | 4, 4 | 3, 4 | 1.2, 1.2, 1.3 |
| History | 15, 13 | 14, 14 | 11, 8 | 4.6, 4.7, 3.7 |
| Signatures | 67, 69 | 62, 62 | 55, 58 | 6.3, 8.8, 9.9 |
| Decoding | 18, 18 | 17, 18 | 19, 19 | 7.3, 7.4, 6.7 |
| Admission | 22, 22 | 20, 22 | 14, 14 | 4.1, 4.0, 2.1 |
| HTTP | 21, 22 | 22, 23 | 18, 17 | 3.4, 3.2, 2.4 |
| Votes | 14, 13 | 14, 13 | 28, 32 | 0.1, 0.1, 0.2 |
| Links, and the rest of the loop | 19, 19 | 20, 20 | 27, 30 | 4.9, 4.9, 5.4 |
| Syncs | 2, 2 | 2, 2 | 3, 3 | 0.6, 0.7, 0.7 |
| Collector | 34, 34 | 35, 35 | 26, 23 | |
| Compilers | 28, 26 | 31, 29 | 23, 23 | |
| **The process** | **358, 355** | **362, 358** | **293, 290** | **67, 70, 51** |
| Carried, a second | 2,721, 2,778 | 2,681, 2,712 | 3,037, 3,008 | |
| Cuts a second | 5.6, 5.6 | 5.6, 5.6 | 11.8, 12.9 | |
| Unserved, of 360,000 | 47,337, 40,235 | 50,094, 46,264 | 0, 0 | |
| p99, ms | never | never | 1,610, 987 | |
| Bytes written | 3,654, 3,633 | 3,675, 3,653 | 3,447, 3,360 | |

- **Only one run of the six passed.** Plain is overloaded at 3,000, so its limit is under 2,700, and that of services is about 3,000. The limits were not searched.
- Main carried 1.5 to 2.4% less of the plain workload than 0.5.0, and its merge took 2 µs more.
- Of the bytes written, the state's log has 2,100 to 2,270, history 380, and the logs of votes and of cuts about 320 each.
- Signatures are the largest stage here. Why they cost this much on this machine was not looked into.
- The compilers still take 8% in the second and third minutes, despite training.

## The generator

No network takes 53,000 a second yet, so it was tried against `EchoNetwork`, among the tests of `tools/load`. That certifies made-up receipts after 400 to 450 ms, with real paths and
signatures, which the client verifies and records as usual. They are smaller than real ones, and cannot be audited. Its `main` writes a file for `load --network`.

A profile at 12,000 a second on a busy machine showed, in µs: signing 36, the client's one loop thread 24, planning, sending and recording 18, and the young collector 13. At 53,000 one thread has 19. So:

- **Signing** goes through AWS-LC with each key kept open: 7 to 9 µs, against 18 to 20 if opened each time and 28 to 40 in Bouncy Castle. The bytes are the same. A pool signs about a second ahead.
- **Above 15,000 a second, each region has its own client.** Splitting by user would have shrunk the batches that validators see.
- **Signing the whole run beforehand** was not built. It would hold 2 GB for two minutes, to save 8 µs.

| Eight cores, 25 s after 20 of warm-up, one run each | Unserved | p50, p99 in ms | Handed over late, p99 |
|---|---|---|---|
| 0.5.0 at 30,000 | 0 | 440, 463 | 4 |
| 0.5.0 at 53,000 | | Fell 21 s behind | |
| `7e50c11c` at 53,000 | 0 | 453, 515 | 7 |
| The same with a 4 GiB heap: 14% less CPU, and not taken | 0 | 462, 758 | 7 |
| `7e50c11c` at 80,000 | 0 | 459, 534 | 9 |

So it keeps the schedule, but still adds 50 to 70 ms to the p99 at these rates. The changes were not timed one by one.

Lateness in handing over missed the queues inside the client, so a probe now passes through them every 20 ms. In `7e50c11c` each probe waited for the last, and it reported 215 ms
where the p99 wait was only 65 ms above the longest that the network takes. Probes now go out in an open loop. That was not run again at these rates.

## The audit

It kept every line of the record as objects, and several sets of ids. Now the lines lie in a mapped temporary file and are parsed at each use, and the checks keep a slot in an array for each.
An open auction forgets the bids that can no longer win.

On a busy machine, 2,071,300 plain deployments were audited in a heap of 512 MiB in 114 s, with 160 MiB in use at the end. Before, that heap ran out after 24 s.
Memory still grows with the run, by some tens of bytes a deployment, and the replay is on one thread.
