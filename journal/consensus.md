# Consensus: pipelined Simplex with long terms

## The problem

The number that matters is the p99 wait for a certified receipt, with 300 one-core validators in four regions.
A quorum of 201 needs three regions, so each round of votes costs 80 to 150 ms, and a receipt takes three rounds
(notarize, finalize, checkpoint) after the block and the cut have each crossed the world. A message costs a small VM
90 to 210 µs, so one all-to-all round costs each validator 30 to 60 ms. That rules out a DAG in which everyone
sends to everyone each round, and leaves a leader with linear messages.

## Options, in simulation

The real consensus code on simulated links: 300 validators, the reference round trips plus up to 2 ms, 833
one-deployment blocks a second spread evenly, syncs of 0.1 to 2 ms, and no cost for CPU. The wait is from submission
to the checkpoint's certificate at the same validator. Each row is a `Tuning`, so all of them still run.

| Design | p50 ms | p99 ms | Frames a second for each validator |
|---|---|---|---|
| Simplex as published: a new leader every view | 442 | 592 | 322 |
| A stable leader that waits for each notarization | 439 | 581 | 301 |
| **A stable leader, a cut every 50 ms, votes up to 5 views ahead** | **373** | **478** | **514** |
| The same, with a new leader every 32 views | 380 | 485 | 507 |
| The same, with blocks sent to everyone | 360 | 461 | 1,123 |
| The same, with votes sent to everyone too | 344 | 446 | 18,192 |

Stability alone buys nothing; pipelining buys 110 ms at the p99, which is the whole distance between the
rotating design's wire time and the 600 ms goal. Votes to everyone would save 15 ms more and need two to four cores
for each validator. Real machines are in [scale.md](scale.md).

## A wrong guess: the leader's place matters

We began to design a way for leadership to settle in the best-placed region. Working the one-way delays through by hand
showed that it would buy nothing at the p99. With the leader in us-east, us-west, europe or asia, the worst region's wire
time is the same, about 392 ms: a block from Asia must reach the others and a certificate must come back, wherever the cut is
made. Only the median moves (about 300 ms, and 390 with an Asian leader). So regions simply take turns, and no
state about placement has to be agreed.

Real machines then showed that this was half right. With the leader in Asia, three regions have the worst wire time instead of one, so the
p99 lies further out in the same spread: 521 / 620 ms over 30 s, against 436 / 560 or so with a leader elsewhere. A validator cannot see that
it is the far one, since its own relays' certificates always hold its vote. Letting followers judge would stall a term whenever a third to two-thirds
of them agreed. So the founders name remote regions, and those never lead.

## What pipelining needed

- **A vote for the parent stands in for its notarization.** If the child is notarized, then either one honest voter
  saw the parent notarized, or all its honest voters voted for the parent, and no rival can be. Induction does the rest.
- **A skip covers the rest of the term.** Skipping 1,024 views one by one is no option. The price is that a validator
  which votes to skip must not finalize anything later in that term. One that timed out alone would be out for 50 s, so it
  rejoins on a finalization at or above its skipped view, which proves that the skip can never be certified.
- **The timeout is on finalization, not on notarization.** Otherwise liars could help notarize for ever while too few
  honest validators were still free to finalize.
- **The fence.** With skips that jump, "H + 2(k + 1)" is no longer enough: an old run could have voted in the first
  k + 1 views of the next term. The plain repair, two whole terms, would keep a restarted validator out for 100 s. A
  finalization rules out any earlier skip in its own term, so it is enough to pass the fence on a finalization that
  is not among its term's first k views.
- **Stricter than the starting design** in two places. A validator casts no vote until it is ready, rather than voting
  above the fence while it catches up. And it falls back on its own log only when the network has stalled and it
  holds every final cut that it knows of; with the plain "after 2 s", an old disk that took 3 s to catch up would have voted.

## Lanes are numbered, not chained

The starting design chains each lane's blocks by hash, and has cuts name tips. That makes every lost block a gap to fetch,
and every restart a possible fork to rebase. Here a cut names each block, and a lane's numbers need only rise. A block that
is passed over is proposed again by its owner; the ledger judges each id once anyway. It costs 38 bytes a block in the cut,
1.6 KB at the peak, and removed fork handling altogether. Catching up needs no stored certificates either: one finalization
vouches for all its ancestors by hash.

## Votes are for availability

The starting design checks signatures and proofs before voting. Sending a program by its hash makes validity depend on
state, which a voter running ahead does not have. So consensus orders opaque bytes, checks run from a block's arrival on
another thread, and what fails is dropped identically everywhere. A lying lane can waste its byte budget, and is then held
back by leaders.

## Who is up

Relays must be agreed without asking and must be alive: with 24 of 225 dead, both relays of a region are dead for one
ballot in a hundred, and there are 180 such draws a second. Heartbeats grow with the committee. Private suspicion lists
disagree, and split a region's votes among relays. Certificates hold only the fastest 201. What works: relays already hear
from everyone in their region in every view, so they tell the leader, and the cut carries the list.

## Signatures in G1

Every validator signs three times a view and keys never change, so signatures go in the small group: 0.14 ms to sign
against 0.45 in G2, 0.23 ms to add 201, 1.3 ms to verify a certificate (one core of an AMD EPYC). Adding up the voters' keys was 0.3 ms of that, at 1.5 µs
each, so a quorum's key is now found by mending the last one's. Calling the library's pairing steps one by one gained nothing.

## Found by reading

A proposal may carry blocks that voters would otherwise fetch. They are not under the leader's signature, yet a forged one
was blamed on the leader, so one lying relay could have made a region ignore an honest leader. The sender now takes the
blame, and passes on only what it has verified.
