# Measuring the main job, and auditing the measurement

All figures here are from one 32-core machine that other builds and tests were loading heavily, so they show ratios and
causes, not what the network can do.

## One plan, derived everywhere

A bid pins the id of the deployment that opened its auction. With load sent from several machines, the bid and the opening
leave from different ones, and an open loop may not wait to be told an id.

| Option | Why not, or why |
|---|---|
| Each process runs its own auctions | No auction, lane or company purse would be hit from all regions at once, which is the case that matters |
| Processes tell each other ids | A second network to get right, and a stall in it would delay sending and hide waits |
| Every process derives the whole plan from the seed, and sends its share | Chosen. Ids need no signature, so computing an opening's id costs one hash |

The price is that all processes need one start time, since it is in every validity window and so in every id. `load` refuses
`--part` or `--region` without `--start-at`. The plan uses `StrictMath`, because `Math.pow` may differ between machines.

## Auditing without asking 300 validators 500,000 questions

Asking each validator for each receipt is 150 million reads. The receipts root accumulates all receipts so far, so the audit
reads the receipts once and one checkpoint from each validator. A sample of direct reads catches a validator that signs the
root and does not serve what is under it. Auditing 500,000 deployments on four validators took 24 s and 36 CPU-seconds.

The first idea for balances was "genesis, plus what the record says was sent". It fails on the second run on a network, on any
other traffic, and on a record that holds one share. Tolls also make it inexact: a bid's tokens may go home in someone else's
run. So receipts carry their debits and credits, `load` records opening balances, and the audit replays all traffic between.

That alone would only show that the ledger agrees with itself. Two things tie it to what users meant:

- A user's main purse pays only fuel, and its others hold only money. A payment's movements can then be predicted to the token
  from the record, with no model of steps or tolls.
- An auction is judged by money, not by what it prints. All receipts that name it are summed, and the sum must be exactly the
  best bid going to the seller. That covers the winner, the price and every refund, and it works for bids that other processes
  sent. Output is used only to find the moment of the close.

A refusal is judged from the replayed balance, never from the figures that the refusal quotes.

The tests plant violations by changing a true history and relinking its checkpoints, as if the whole committee had certified it.
The subtlest raises a losing bid to a million and still refunds it: every supply and balance check passes, and only the winner
check fails.

## The record

JSON lines, so that a checker in another language can read it. A receipt is kept as its height and 32 bits of its hash, since
the audit fetches the rest anyway. 500,000 deployments take 174 MB, and 40.7 MB under gzip, of which 16 MB is ids.

Opening balances come with proofs of over a kilobyte each, so each process reads at most 50,000.

## The generator must not be the slow part

Its pauses count in every wait. Four processes of one run, each sending 1,000 a second and told it had four processors:

| Collector | Longest pause | Generator's lateness at p99 | CPU |
|---|---|---|---|
| G1 | 410 and 280 ms | 74 and 58 ms | 50 and 47 s |
| ZGC | 48 and 17 ms | 25 and 20 ms | 50 and 54 s |

Signing is its largest cost, so it is done up to 4,096 deployments ahead, on another thread.

## What the first runs showed

- **A short run measures the validators' JIT.** Sixteen validators in four regions, 833 a second for 60 s straight after
  starting: p99 866 ms, and no wait over 602 ms after the first ten seconds. A fresh generator on the same, now warm, validators
  gave 515 ms, so it was not the generator. At 4,000 a second a cold network took 35 s to catch up. Hence `--warm-up`, which is
  off by default and always reported.
- **A flood is not what was offered.** Validators stop reading a wasteful connection. Of 10,000 a second offered to eight
  validators over 2,048 connections, 13% left the generator. A report of "10,000 a second, p99 unchanged" would have been
  misleading, so the report gives offered, sent and held back.
- **The worst flood was the smallest.** Doors throttled the 64 KiB proofs and the million-step loops.
  What passed was the waker, one send of a known program, from 1,000 keys at five a second each: sixteen validators
  admitted 54,303 in 12 s, and the honest p99 went from 526 to 1,678 ms. Nothing sets such a deployment apart from an honest one.
- **An infinite percentile must not be `null`.** In jq and JavaScript, `null <= 1000` is true, so a run that lost more than one
  deployment in a hundred would have passed. It is the string `"Infinity"`.
- **A network that never came back had a longest silence of 0**, because only gaps between receipts were counted. The run's
  tail now counts.

## A flaw in the auction, found by reading

The auction first closed with a join, `for (<- ended & winner, best <- leading)`. That continuation is parked at the opening,
and the oldest continuation takes a message. If a bid's work were carried to the next cut while a higher bid waited for the
state, the close would overtake the waiting bid. No run showed it, since it needs the auction's slice to run out between two
small steps. With `;` in place of `&`, the close queues behind every bid that came before it.

## An opening that found no room

On 300 validators under a flood, an auction's opening faulted with `no-room`. Other processes' bids on it were refused
`import-retired`, and the audits of their records called that unjustified. The audit was wrong: the root activation is undone
whole, so nothing is published, but the receipt still lists the names, and the audit excused only openings in its own record.

The first fix knew an opening by its program, and trusted any `no-room` fault in its final receipt. That was too lax: a fault
can come later in a run that did publish, and such an auction would have excused every refusal and never had its winner judged.
It also still blamed an opening that was carried over before it was undone. These cases were found by reading, and are planted
in `AuditTest`; no run showed them. Now an opening counts as undone only if it holds no tokens, and only while no call or timer
has run on its names.
