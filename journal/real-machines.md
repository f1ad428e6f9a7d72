# Release 0.4.0 on real machines

The simulator had forecast a shorter wait at the same CPU. This entry has every run that tested that, the bad ones too. The hardware and method are in
[the manual](../docs/performance.md). These machines were slower and noisier than those of earlier entries, so 0.3.0 was run on them again. Times are in ms.

## The peak, and a flood, on 300 validators

| Commit | Peak: p50, p99 | 10,000 hostile a second | |
|---|---|---|---|
| 0.3.0 (`15bfff0`) | 453, 609 over 60 s | 602, 1,149 | |
| `f1a39f0` | 528, 753 over 60 s | 2,174, 10,283 | State on disk, rules 4, and a door that knew only payers |
| `698f81e` | 473, 739 over 50 s | 815, 1,984 | The pacemaker, and connections that fail checks come last |
| The same, with short receipts | about 420, 535 in calm seconds, against 450, 590 | | |
| `81cb1b8` | 446, 723 over 600 s | 589, 2,346; from the ninth second 560, 998 | On a network that had just been through the faults below |

By spans of two minutes, the last row's p99 was 636, 601, 618, 662 and 913. One slow machine lifts its whole region's p99, and which are slow changes by the minute. So single runs a few tens of ms apart prove nothing.
Runs in turn on one quiet machine do better. With 16 validators and clean audits:

| | 0.3.0 | `f2934ca` |
|---|---|---|
| p50 | 408, 402, 407 | 381, 387, 388 |
| p99 | 525, 522, 527 | 509, 504, 521 |
| Share of a core | 0.58, 0.53, 0.59 | 0.68, 0.66, 0.66 |
| Resident MiB | 453, 372, 371 | 501, 501, 499 |
| `bench ledger`, deployments a second (`980fe65`) | 29,385; 20,343 on a busy host; 30,605 | 12,003; not done in 75 s; 14,765 |
| `bench merge` (`980fe65`) | 294, 407, 331 | 427, 398, 376 |

**The protocol saves about 20 ms, and the new ledger costs twice the CPU.** With a core to spare the first shows. On the cluster's nearly full cores the second eats it.
I had expected the store to be the whole cost, at 1.5 µs a purse. [The profile](roofline.md) is flat instead, and the machine's scheduler and commit are the larger part.

At `698f81e`, as steps of one load:

| A second | p50 | p99 |
|---|---|---|
| 1,500 | 561 | 827 |
| 2,200 | 665 | 1,228 |
| 3,000 | 957 | 1,750 |
| 5,000, for 10 s | 2,506 | 13,824 |

None went unserved, and the median was as usual 8 s after the last step.

## Other shapes

At `f1a39f0` company purses gave 648 and 1,062, and one payer's 833 more gave 614 and 929, with none unserved. New programs and payouts gave a p99 of 20 s. At `698f81e` the rest had recovered to a p99 of 1.9 s, but
long payouts had a median of 25 s, and about 16% went unserved. The likely cause is that slow cuts shrink [the spare room](admission.md), which those two shapes nearly fill. That was not confirmed.
At `81cb1b8` the whole mix gave a median of 1,234, with 2,152 of 112,280 unserved and a clean audit in the region that was checked. At 2,800 a second it is near the limit. An earlier run of it is void, since the machines' disks filled.

## A region's return

The witness broke the same two promises of time in every run: the p99 in a cut-off, and serving again within a minute.

| Commit | The worst p99 around the cut-off | Of 98, out after a minute | Wrong answers |
|---|---|---|---|
| `698f81e` | 2,314 | 41 | One: a validator that was filling left a run's later cuts out of its JSON. Mended since |
| `81cb1b8` | 2,746 | 61 | None |
| `e92d225` | 3,733, with a silence of 2.8 s as they rejoined, which breaks a third promise and is not explained | 62 | None |

A returning validator's threads show where its first minute goes. On a slow machine the two compilers took 25 s, the loop 15 and execution 10. The vectors' warm-up took up to 8 more.
It needed 25 s to link to the third of its peers that it waits for before it asks for a snapshot. It then replayed about 20 cuts a second, which is the rate at which they are made.

I blamed the vectors' warm-up, and started half of the machines without it. That changed nothing that could be seen: they took 53 to 96 s, having taken 61 to 85, and the others 39 to 92, having taken 49 to 80.

At full size it is worse. With its own disk a validator replayed 6 cuts a second against the network's 5, and needed 408 s after 20 s away. It was never the 600 cuts behind that make it fetch.
A wiped one was quicker, at 248 s, because it did fetch: first all, and then what had changed meanwhile. **The next thing to try is to fetch whenever the gap does not close,** whatever its size.

## Power cuts

Sixteen validators with 20 million purses lost power together, at the peak, twice in a minute. The second cut came before any new receipt, which the witness counts as a broken promise. After the second, they were ready in 57 s.
Nothing was lost. A third cut, with the vectors' warm-up switched off, had them ready in 38 s. That is one run of each on different backlogs, and
the test above showed no difference, so the warm-up stays on.

## The last runs of 0.4.0

[Performance](../docs/performance.md) has the figures. What they do not show:

- **The machines differ more than our changes do.** A signature check took 38 to 76 µs, steal reached 34%, and seven machines were lost mid-run. At `10908b19` the same validators used 0.21 of a core on quiet hosts. So gains were judged on one quiet machine, three runs each:

  | 16 validators | p50 | p99 | Ledger, a second | Merge | Memory, MiB |
  |---|---|---|---|---|---|
  | 0.3.0, `15bfff0` | 411, 400, 403 | 544, 534, 537 | 35,894, 37,304, 31,937 | 280, 268, 282 | 332 to 366 |
  | `931302b` | 408, 398, 399 | 531, 515, 513 | | | |
  | `4dfde9b1` | 350, 344, 345 | 433, 428, 433 | | | |
  | `0fc48bb9` | 352, 355, 352 | 440, 444, 434 | 21,430, 22,316, 20,901 | 347, 323, 297 | 450 to 457 |

  The wait is better than 0.3.0's. The ledger, the merge and the memory are worse.
- **Cuts of 320 KiB.** On 100 validators of 4 cores, `769009b1` had a p99 of 734 at 6,000 a second and 3,050 at 8,000, and collapsed at 10,000. With larger cuts (`f827502d`, two machines lost) it was 1,108, 1,219 and 1,489. The ceiling rose; 6,000 was worse.
- **No grace for a new leader that leaves blocks out** (`a0ece5b4`) took the simulated wait from 3,652 to 3,256 ms. Real processes did not confirm it: one run had 4.7 s of silence, against 1.9 and 4.5 s before.
- **A wrong guess about the handover.** We blamed its 3.6 s on checking all 300 keys again, and `0fc48bb9` checks only new ones. The next run paused for 4.2 s. The cause is not known.
- **The hour at full size** began with five minutes at a p99 of 11 to 29 s, in both networks. The cause is not confirmed.
- **The witness at `0fc48bb9`** checked 396,134 deployments. We scheduled the partition 12 s later than the record says, so `minority-finalizes-nothing` reported 417 of 1,089 answers. Those it printed were given 6 s before the partition began. Checked again with the window moved by those 12 s, the same record has none in 563. Every other check of answers held. `progress-resumes` broke once and `waits-recover` twice, all at the handover, and `serves-again` 18 times in 224.
