# No one skips the last copy

## The problem

A receipt is given out before any disk has synced it. That was safe while every restart replayed its cuts. Leaps ended that in 0.8.0, and the rest of the system still assumed it, and that a peer's cuts have no hole.
Model testers [lost receipts](bugs/leaps-after-power-cuts-lose-receipts.md) with two power cuts, and [halted a network](bugs/rolling-restart-strands-a-needed-validator.md) with a rolling restart.

## Keeping the receipts

Only the last was built. The others were judged by argument.

| Way | Verdict |
|---|---|
| A server syncs its history before it serves a leap | It leaves one copy, on one peer's word. A liar, a server of 0.8.0 or a disk that is lost a second later undoes it: `SkippedHeightsTest.orLosesItsDisk` is that case. Every leap would also wait for a server's disk |
| Sync receipts before signing them | A second sync on every receipt's path |
| Leap freely, keep the old state, and go back to replay if no peer fills the gap | It costs nothing at first, but pins the state's log and the cuts for as long as a slow validator has a gap, and several ready validators may go back at once |
| After a start, run every cut on the disk before any leap | Simple and safe, but up to 10 s of load on a cold JVM, which is what leaps at a start were built to avoid |
| **Skip nothing that one may have signed until one has its receipts, fetched or run** | A quorum signed each height, and each signer keeps a copy or the means to make one. It needs no new message, and works beside 0.8.0. A return waits for a round trip or a few |

A validator does not note what it has signed, so after a start it counts every cut on its disk. While it runs, it counts only heights that it ran before it knew of a certificate, so one that trails owes nothing.

**It must be able to give up,** or one that returns after its receipts were pruned everywhere would wait for ever. It does once it has nothing to run, is linked to a quorum, and has gained nothing for 5 s, or [for five minutes if the receipts are still promised](bugs/slow-validator-gives-up-owed-receipts.md). Each signer decides that for itself, so a loss would need all honest ones to be stuck so at once.

## Reaching the present

The archive had an unbroken run for peers and an older part for followers. It is now one map. That alone ends both halts, since a signer of each height has its cut.
It does not cover a cut that a signer had yet to sync when its power went, and that its voters have leapt over. So a landing is saved before consensus jumps, and in a stall the newest saved state is offered. Making each landing an offered snapshot would have pushed out those that all validators share.

## What it costs

- A leap that jumps saves a restart point: a sync each of the vote log, the cuts, history, the state's log and a small file. Later cuts wait for that, and votes do not.
- Each batch of owed receipts is synced, as it would have been later.
- A fetch syncs history once.
- A validator that keeps up does nothing more.

These are counted from the code. The time to return has not been measured beside 0.8.0.

## What was tried on it

`PowerCutsTest` cut the power at each of a leap's 18 writes and a handover's 23, at every second write of a recovery and at every third of a fetch: on that validator, another, a quorum and all, and again as they came back. None of the 318 runs failed. On 0.8.0, one of 15 runs of the leap lost a receipt, and all 8 of the recovery failed.

## What a long queue costs a leap

Each leap opens the engine anew, which reads every queued deployment. On a ledger in memory that took 0.8 ms of CPU with no queue, 86 ms with 10,000 and 317 ms with 32,000 (the best of eight, on a busy machine). So a leap still gains against its 1.5 s, until about 150,000 wait.
It was left. A fix would make only the leap's changes in the old queue, and would be a second way to build it, which must agree with the first or the validator drifts.
