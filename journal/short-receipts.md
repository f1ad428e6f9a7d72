# Short receipts

**The problem.** A receipt waits for three rounds of votes, and the last needs 201 of 300. A user in Asia therefore waits for a third region's checkpoint
votes, though the cut is already final and one honest signer would do. [scale.md](scale.md#the-medians-goal) refused the idea as no gain at the p99. That holds only
while us-east leads: with the leader in us-west or Europe, Asia's wire time falls from about 390 ms to 325.

**The choice.** A short receipt has 2q − n checkpoint signatures, the cut, and a quorum's finalization of it. It is built beside the full form, and is **off by default**.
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

The bar for the default was 50 ms at the p99 and an independent review. About 55 ms, from the calm seconds of noisy runs, is too close to call, and there has been no review.
To turn it on, change `Options.DEFAULT` and the TypeScript client's `DEFAULTS`.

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
stops the network. That memory is not written to disk, which would put a sync back on the path that was being shortened.
