# What a deployment costs, beside 0.7.0

Rules 8, leaps and accounts added work to each cut, and [sealing behind](sealing-behind.md) and [the changes outside the ledger](outside-the-ledger.md) took some away. Their own figures came from a busy machine. These are whole networks of four validators with the regions' delays, by `tools/stages --no-profile --warm-up 40`. The builds ran in turn, three times each, on a machine of 32 cores that ran nothing else. No audit failed.

## 8,000 service calls a second on one core, for 30 s

| | Release 0.7.0 | `32006ce2` |
|---|---|---|
| CPU for a deployment, in µs | 108, 109, 121 | 133, 138, 107 |
| p50, in ms | 589, 688, 853 | 1,148, 1,201, 479 |
| p99, in ms | 1,240, 1,173, 17,049 | none, none, 720 |
| Unserved, of 240,000 | 0, 0, 6 | 2,863, 2,839, 0 |

The generator was late in the newer build's second run.

## At the target rates, for 60 s

Three networks ran side by side, and every generator was late. So these compare only with each other. No run passed.

| Unserved; µs | Release 0.7.0 | `653216fa` |
|---|---|---|
| Services, 10,000 on one core | 157,008; 146. 95,718; 130. 132,841; 145 | 197,636; 170. 126,584; 142. 164,430; 156 |
| Plain, 6,500 on one core | 90,027; 214. 77,448; 204. 110,012; 237 | 134,589; 290. 91,772; 229. 99,813; 251 |
| Services, 20,000 on two cores | 176,759; 122. 87,050; 112. 175,754; 119 | 210,689; 123. 81,926; 111. 145,098; 117 |

The newer build's first run waited most for its host: 170 s over all cores, against 4 to 72 in the others.

## What they showed

**On one core the newer build was no cheaper, and near its limit it was dearer:** in five of six pairs with services. On two cores they were alike. Both were four to five times the roofline of 26 µs.

It seemed to have two states. The run that kept up cost 107 µs, and those that fell behind cost a quarter more. Leaps, serving them, and queueing a call that does not fit were the first suspects. **That guess was wrong.**

## The second state is the compiler's

Release 0.7.0 has it too, and has no leaps. In profiles of both builds while they shed load, the compilers took 21 µs a deployment, 12 more ran in code that was not optimised yet, and turning clients away took about 5.

The optimiser's log showed why. From the 30th second on, its queue was never empty. It compiled 3,600 methods, and most of the later ones were lukewarm: ticks of consensus, streams, statuses. A method with a trained profile is optimised at its first report to the JVM, which came after 1,024 calls. So 15 to 22% of a full core went to the optimiser, much of it for code that runs a hundred times a second, and a full core made the queue last longer.

Reports now come after 16,384 calls (`Tier2InvokeNotifyFreqLog=14`). The training keeps 1,024, since only what is optimised keeps its profile. Each row is one network, whose validators had different options, from 40 s into the load.

| µs a call, and the optimiser's part | 1,024 calls | 8,192 | **16,384** | 32,768 |
|---|---|---|---|---|
| 6,500 a second | 141 and 145; 24 and 27 | 131; 16 | **127; 13** | |
| 7,000 a second, with [three compiler threads](coming-back.md) | 129; 17 | | **119; 8** | 127; 10 |

With plain contracts at 3,500 a second, the first 95 s took 84.6 s of CPU in place of 90.5. From 55 s on, the two cost the same, and 65,536 calls cost 7% more. A validator that was away for 20 s at 5,000 a second served after 24, 26 and 30 s, against 27, 30 and 34, in turn.

**What it costs.** Lukewarm code stays slower for minutes: the loop took 1 to 2 µs more. Code that runs once a cut is optimised after about 20 minutes.

## How it was measured

The machine was shared, with a load average of 50 to 135, and like runs differed by a fifth. So only these three kinds of figure were trusted:

- **Builds or options side by side in one network.** Cores differed by up to 12% too, which hid the gain above in its first trial. So the validators now changed cores every second.
- **Ledgers or verifiers in one process,** each with its own class loader, taking turns at the same cuts. The figure is the median of 250 to 600 ratios of CPU time. Like builds differed by up to 1.5%. Every checkpoint was compared.
- **One part of a profile,** beside the same part at a neighbour.

Each is one run with a new seed. Only the runs that say so were audited.

## What each other change gains

No result or stored byte changed.

| Change | By itself |
|---|---|
| [Keys' tables](key-tables.md) have five teeth, not four | A signature takes 11% less once the tables are made, and 6 to 8% less while they are being made. A table takes 2.4 KB, not 1.3, so 40,000 users take 46 MB more, within the same limit |
| Until half of the tables' room is used, a key gets one at its first valid signature | Another 9% of a new validator's first 300,000 signatures. A flood of fresh keys can fill that half with a third of the signatures |
| A cut's ids and topics lie flat beside its receipts' bytes, and history copies those once | Adding to history, from 2.6 µs to 1.3. The loop's work at a certificate, from 1.5 to 1.0. The ledger, which now lists the topics, takes about 1.5% more |
| The last six cuts' receipts wait as bytes | Not timed apart. With the rest, the median pause fell from 39 and 44 ms to 28 and 30, in heaps of unlike sizes. Their sum did not fall |
| A receipt's notes are written without lists of names | 1.7% of the ledger's time, which is near the noise |
| Legs are added up without a map or the library's sort | 1.1%, which is within it |
| The door's books are kept by methods that run for each entry | From 2.6 µs to 2.2 |

## What gained nothing

| Tried | Result |
|---|---|
| Six teeth | 6% less than five, for twice the memory |
| Twelve teeth for the base; unrolled loads; a sum and a difference in one pass | 4% more; 4% more; 1% less |
| Limbs aligned to cache lines | 6% of a signature, but every object must be aligned so |
| Warming the cache before receipts are drafted, or before a page of records is searched | Nothing |
| Not copying a record on its way to the tree | 350 to 700 bytes less garbage, and no time |
| Weighing a plain deployment's arguments fewer times; no stream for the room that a firing frees | Nothing, though the profile gave them 2%. It had charged them for misses that the next reader then took |
| Compiling all that was trained at the start | The optimiser's part fell from 22 µs to 13, by using a start's idle seconds. [A return has none](returning.md) |
| Reports after 128 calls; keeping queued methods for 5 s; earlier reports from loops; inlining for a commoner receiver | Nothing |
| Fewer optimisations of loops | 10% more |
| The parallel collector | 6% less, but it stops for the whole heap now and then |

Some of the JVM's options were tried before the validators changed cores, so a gain under 5% could have been missed.

## Beside 0.7.0 again

| Against 0.7.0 | Services | Plain |
|---|---|---|
| The ledger alone, under rules 8 | 0.997 | **1.05 to 1.06** |
| Two validators of each in one network, under rules 7, without the compilers and before the new option | 130 and 134 µs, against 143 and 149 | 208 and 213, against 207 and 218 |

The plain ledger's loss is rules 8's: room that is reserved, and labels that are kept. No method has over 1% of it.

With all of `--beside mix` and one hot service, no new hot spot showed. That network was overloaded at 4,900 a second, and its audit was clean. [Bursts to large tables](counting-leaves.md) were not timed again.

## What is left

**Both targets for one core are missed.** These are `1ffc41b1`, by `tools/stages` with its profiler: 60 s of warm-up and 120 measured, one run each, at a load average of 63 to 85. Both audits were clean. Two cores were not run again.

| | Services, 10,000 a second | Plain, 6,500 |
|---|---|---|
| Carried, a second | 9,246, on full cores | 6,500, on 93% |
| Unserved | 67,196 of 1,200,000, with a late generator | 1,309 of 780,000 |
| p50, p99 in ms | 1,277, none | 841, 11,170 |

| µs for a deployment | Services | Their floor, by estimate | Plain |
|---|---|---|---|
| Signatures | 11.6 | 3.7 | 11.6 |
| Decoding | 7.0 | 1.1 | 6.7 |
| HTTP, admission | 14.2 | 1 | 14.5 |
| Intake, merge | 11.4 | 1.1 | 14.0 |
| Contracts | 11.1 | 3.5 | 37.4 |
| Tree | 13.5 | 5 | 15.8 |
| Receipts | 3.0 | 0.6 | 3.5 |
| History, saving, syncs | 7.4 | 1.7 | 7.5 |
| Votes | 6.3 | 6.6 | 7.0 |
| Links | 7.3 | 2 | 10.0 |
| Collector; compilers | 5.7; 5.6 | 0 | 5.0; 7.5 |
| **The process** | **106** | **26** | **142** |
| KB allocated | 28 | | 43 |

A call is still **four times its roofline**, and 10,000 a second needs about 90 µs. The floors are for a quicker processor than this one, and that of votes is for 7,000 a second. No stage is over a seventh of a call.

Trimming methods has run out: what the profile charges to one is mostly a wait for memory, which moves to the next reader. The stages furthest from their floors all walk a deployment's 45 objects, long after another thread made them. What remains untried is to keep a checked block in flat arrays, and to have the ledger read it so.

## The release beside 0.7.0

The first table's runs again, in turn on a machine that ran nothing else. None left any unserved.

| 8,000 service calls a second on one core, for 30 s | Release 0.7.0 | `024fbd01` |
|---|---|---|
| CPU for a deployment, in µs | 106, 121, 110 | 109, 105, 102 |
| p50, in ms | 479, 873, 614 | 523, 477, 440 |
| p99, in ms | 670, 15,072, 1,027 | 878, 814, 593 |
| Passed | One of three | All three |

So services are no longer dearer than in 0.7.0. The median is 5% lower, which is less than the spread of either. Plain contracts were not compared so.
