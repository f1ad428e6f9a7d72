# One round trip, and whom to ask next

**The problem.** The wait for a certified receipt is the number that matters, failover included. A validator may be dead,
paused, cut off, slow or lying, and from outside most of those look alike. Sending copies cures them all, and makes an
overload worse.

## A request for each deployment, or streamed batches

Both are in the API, and the Java client uses the second. 3,000 empty programs a second went for 6 s to one of four
validators, on a shared 32-core virtual machine with a load average near 100. The two ways alternated, after a warm-up.

| | That validator's loop thread, consensus included | p50, p99 in ms |
|---|---|---|
| One request each | 52%, 50%, 50% | 46, 126; 43, 71; 44, 72 |
| Batches, at most one each 4 ms | 32%, 27% | 48, 75; 46, 74 |

A request costs about 70 µs more than a place in a batch, and a batch costs 3 ms of waiting. The first deployment after a
pause goes at once, so at the peak rate over 300 validators almost none waits. HTTP/2 would share writes too, but not
the checkpoint and certificate, which a frame carries once. It was not built.

## Telling dead from slow

The first plan was one timer: no receipt in a second, so try another. But when the whole network stalls, that copies every
deployment and marks every validator as bad. So a validator first says "admitted", and there are two timers.

- **Silence** for 0.7 s, from a validator that is answering nothing else either, means dead. It is avoided until it answers
  a probe, so that later deployments do not each pay to find out. The next choice is in another region.
- **Admitted, with no receipt** in 1.2 s, gets a copy if recent receipts were prompt. I first allowed one copy in ten.
  That fails the fault model: with a third of the validators sitting on what they admit, a third of all
  deployments need one. Now two prompt receipts buy a copy, so there are plenty when some validators are bad, and few when
  all are slow.

With eight validators in four imitated regions at 400 freight deployments a second, a quiet run had p50 386 ms and p99 616 ms.
With one region's two validators stopped by `SIGSTOP` partway through 20 s, it had p50 482 ms and p99 1,219 ms. The worst wait
was 1,768 ms, 128 of 8,000 failed over, and none went unserved. These were single runs, and were not audited.

## What to believe

- `invalid` depends on the bytes alone, so the client runs the same checks and needs no second opinion.
- `expired` cannot be checked cheaply, since receipts have no proof of absence, and being wrong means paying twice. It takes
  more than a third of the validators. Each witness brings two more requests, to keep the round trips few.
- Verifying a certificate takes over a millisecond, so each checkpoint is verified once. That opened a hole: a liar could
  attach junk votes to a checkpoint that the client had already verified, and the saved receipt would fail offline. The client
  now swaps in the votes that it verified.
- An old balance, and a receipt about someone else, both have true proofs. So a balance must be recent, and each receipt in
  a history must mention its subject.

## Early copies

The two timers were set for the slowest network that we could think of. A neighbour admits in a few milliseconds, so 0.7 s is a hundred round trips, and whoever met a paused validator set the p99.

Each client now keeps its last 128 waits for admission and for the receipt, for each region. An answer is overdue at nine-eighths of their 95th percentile, plus 40 ms. It then gets an **early copy**,
to the next preferred validator even in the same region: a deployment that was admitted before the pause is usually final by then, and a neighbour answers from its history at once.

- **It cannot feed an overload.** Early copies come out of the hedges' own budget, of 200 and then one for two prompt receipts. A network that slows for everyone raises the percentile within a few answers.
  With no budget, or fewer than eight waits seen, the old timers apply.
- **Waits that end after another validator has answered are not learnt.** Otherwise a validator that wakes after 5 s would teach the client to wait for the next.
- **Not built:** copying all that waits at a validator once one delivery finds it silent. One collection at a backend's usual validator would spend the whole budget.

Twelve validators in four imitated regions, 100 freight deployments a second, with two validators stopped twice for 3 s. One run each of the Java client on the same network and seed, on a shared
machine with a load average near 80, over 1,800 deployments and not audited:

| | p50 | p99 | Longest | Sent again | Their p50 |
|---|---|---|---|---|---|
| Fixed timers | 444 | 1,248 | 2,368 | 37 | 1,248 |
| Early copies | 464 | 860 | 907 | 134 | 775 |

Reads still use the fixed timers, and skip a validator that a submission has found silent.

## The TypeScript client at the peak

It carried about 80 a second. We blamed the pairing, but a third of the cost was signing: the library's Ed25519, and then a check of the signature just made. One process built, signed, sent and verified
transfers to one of four validators, on the same shared machine, one run each:

| | Offered a second | CPU for each, ms | Of which building and signing | p50 / p99, ms |
|---|---|---|---|---|
| A request each | 80 | 12.8 | 4.0 | 566 / 730 |
| The same | 160 | 9.9 | 3.9 | 2,591 / 3,194, and growing |
| Batches, each ballot verified once, Node's own Ed25519 and SHA-256 | 833 | 1.3 | 0.3 | 557 / 889 |
| And certificates that arrive together chained to the newest | 833 | 1.1 to 1.3 | 0.3 | 502 / 624 and 581 / 973 |
| Short receipts, not chained | 833 | 1.4 | 0.3 | 930 / 1,432 |
| Short receipts, chained | 833 | 1.3 to 1.4 | 0.3 | 536 / 704 and 659 / 912 |

Half of what remains is pairings, at some 30 ms each and 20 a second, so the process is near its limit. Chaining does nothing that we could measure for full receipts. It is kept for when the
process falls behind, as with the short form's two pairings: more then arrive together, and cost one certificate. A worker thread would take pairings off the loop, but `verifyReceipt` would have to become asynchronous.
With 300 validators each certificate also adds up 201 keys, which was not measured.
