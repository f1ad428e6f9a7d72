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
