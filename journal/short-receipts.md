# Short receipts

**The problem.** A receipt waits for three rounds of votes, and the last needs 201 of 300. A user in Asia therefore waits for a third region's checkpoint
votes, though the cut is already final and one honest signer would do. [scale.md](scale.md#the-medians-goal) refused the idea as no gain at the p99. That holds only
while us-east leads: with the leader in us-west or Europe, Asia's wire time falls from about 390 ms to 325.

**The choice.** A short receipt has 2q − n checkpoint signatures, the cut, and a quorum's finalization of it. It is built beside the full form, and is **the default** of both libraries, the command and `load`.
The argument is in `Finality.java`, and what is weaker in [the promises](../docs/promises.md#short-receipts).

## What it gains

p50 / p99 in ms. The simulator has the regions' round trips and no cost of CPU, and awaits each of 960 payments in both forms, under a leader in us-west.

| Where | Full | Short |
|---|---|---|
| Simulator, 24 validators | 360 / 461 | 327 / 396 |
| — us-east | 353 / 378 | 286 / 311 |
| — us-west | 344 / 372 | 275 / 301 |
| — Europe | 355 / 381 | 354 / 380 |
| — Asia | 440 / 465 | 374 / 399 |
| 300 real validators on noisy machines, calm seconds only, roughly | 450 / 590 | 420 / 535 |

The bar for the default was 50 ms at the p99 and [an independent review](#the-review). The 55 ms are from the calm seconds of noisy runs, so they meet it narrowly.

### In TypeScript

A pairing takes about 40 ms there, so the form costs 88 ms of CPU for each cut where the full one costs 53. One process sent transfers to one of four validators with the regions' delays, on a shared machine. p50 / p99 in ms:

| A second | Full | Short |
|---|---|---|
| 5 | 355 / 406 | 322 / 337 |
| 833, two runs each | 742 / 1,396 and 1,152 / 2,310 | 6,908 / 9,040 and 8,671 / 12,233 |

So as a plain default it broke the client at the peak. It now asks for the form only while at most four submissions are open, which is about ten a second. Checking both sums in one
pairing would save at most a third, and was not built.

Afterwards both settings behaved alike at 833 a second, but neither kept up on that machine: a submission cost 1.7 to 2.0 ms of CPU, and the p99 was 4.3 s by default, and 4.4 and 6.3 s
with the full form, in runs of 15 s. Earlier runs of the full form had cost 1.3 to 1.4 ms. The difference was not explained.

## Decisions

| Question | Chosen | Why not the other |
|---|---|---|
| f + 1 signers (100), or 2q − n (102)? | 102 | It is the number that a fork takes, so the limit of safety stays one number. Both need two regions |
| Who adds up? | The checkpoint's relays, who send their region one more frame | Regions' sums sent to everyone are three times the frames |
| Who verifies? | A relay always, after sending. Others only for a cut that their own client awaits | Verifying each is 20 pairings a second. At 833 a second spread evenly over 300, about one cut in eight has a waiter: arithmetic, not measured. Verifying none lets a lying relay make honest validators look like liars to their clients |
| Where does the cut's time come from? | The cut's own bytes, about 40 for each block | The checkpoint's time is signed only by those whom the check is against. The time is at the head of what is hashed, so no prefix can be left out |
| A cut with no finalization of its own? | It is chained to the next that has one | Waiting for the full form would put those cuts in the p99 |
| Refusals? | Short too, except `expired` | They are about one in a hundred of the freight workload, so the p99 would not move |
| A new frame? | None: an ordinary sum, sent only under rules 4 | Release 0.3.0 ignores whoever sends it a sum over several regions |

The first design left a relay's short sum unverified, since the relay verifies the full certificate a moment later. But a liar can send a false sum and replace it
before the quorum is in, and would never be found. So the relay verifies the very sum that it sent.

## Narrowing the guard against drift

A validator asks only for votes on its own result, so a wrong short receipt from an honest server needs that server to have drifted too. It serves only 16 cuts past its last full
certificate: in the simulator, a planted split of three against four was answered for 17 of 100 payments, and then for none. It remembers what it served, and a quorum's contradiction
stops the network. A sync before each receipt would lengthen the path that was being shortened, so that memory goes to disk only once the full certificate is a second late.

## The review

It was made by a model that had written none of the code. **Verdict: safe within the fault limit.** No liar or planted drift within it gave a wrong receipt, lost one, or stopped anyone.
Four faults were found at the limit's edge or beside it. Each was first shown by a failing test, and is mended.

| Found | Why it mattered | Mended by |
|---|---|---|
| Rules 3 could be certified in the short form | A validator that a switch leaves on 0.3.0 drifts, and signs the old rules' result for a real final cut. The switch may leave 99 so, by design, and then 3 liars could have served a wrong receipt | The form needs a checkpoint of rules 4, in all three verifiers. Later releases stop at rules that they lack |
| A third of a retired committee's keys could stop any later epoch | Any member could show their signatures on a false old checkpoint, and everyone took it for a fork. Before short receipts that took a quorum of retired keys | A peer's short certificate counts only in its own epoch |
| A split that restarts healed left no trace | Three of seven drift alike and serve short receipts. Only restarts end that, and a restart forgot what was served. So the promised stop never came in the one case that has no liar | Overdue short certificates go to disk |
| A client did not find its own receipt | Asked at once, the validator that had just given it said `pending`, and left it out of the purse's history. With the full form it never did | Those reads wait for the certificate of what has run, as balances do, for 1 s at most. Waiting only at the validator that had served failed a test of the TypeScript client, which asks others |

| The design asks | Tried | Result |
|---|---|---|
| Nothing runs before it is final | Read the one way into the executor | Only final cuts reach it. The form changes who waits, not what runs |
| One honest signer, and a quorum's finalization | 13 validators, so 5 signers. Two drift alike, and two liars sign every result of theirs, while telling each of the simulator's 19 lies | Every short receipt was borne out, both rebuilt, and no one stopped |
| The client verifies the finalization, and the cut's time | Read Java's, TypeScript's and the witness's verifiers and their caches against 11 vectors | They agree. Remembered short votes never pass for a quorum. A deployment that comes too early gets no receipt, so the check of time never refuses a true one |
| It is as durable as a full one | Half of the users take it in the committee's stories, 150 seeds of each: a power cut everywhere during a change, two changes at once, and a disaster that leaves the fewest disks | None lost or changed |
| `expired`, history, balances, snapshots and epochs rest on the full certificate | Followed every use of the smaller threshold | They do. An epoch's last checkpoint names a seal and not its cut, so it cannot be short |
| No single liar turns it off | Five lies at a relay, and a false sum at every height | Held. A lying leader was not tried for this |
| Released clients keep working | 0.3.0's clients never ask for it, and its validators pass over the request | Held. Its `verify` cannot read the form, so `--json` waits for a full receipt unless told otherwise |

Left as limits, and stated in the promises: 102 signatures on a wrong result stop the network, and those left on 0.3.0 count among them. Closing that needs the evidence to carry
the checkpoint itself, in a new frame, and it turns a stop past the limit into a stall past the limit. And without the window, 102 keys of any one epoch can forge a short receipt.
Refusing those of ended epochs would make every saved one expire at the next handover.
