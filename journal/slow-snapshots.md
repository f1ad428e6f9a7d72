# Snapshots that are true, and come slowly

## The problem

A returning validator checks every chunk, so no peer can give it a wrong state. We took that to mean that liars were dealt with. But a chunk may take 4 s, a snapshot has 300, and the
network moves on meanwhile. A fetch that ends over 600 heights behind calls for another. So anything that makes a fetch last over half a minute kept a validator out for ever, with or without a liar.

We came on it by making it worse. On [100 real validators](fault-tests.md#release-030-on-real-machines), peers had pinned different seconds, no live snapshot had more servers than can lie, and
seven validators fetched a stale one and then a second. `10e045f` tried the one that most offer. A model that reviewed it had one liar split the pins, win the tie, and serve each chunk 3.8 s late.
Tests for that then showed that release 0.2.0 had the same loop in other ways.

## Options

| Option | Why not, or why |
|---|---|
| Revert `10e045f` | Not done. It brings back the double fetch, and leaves the older loops |
| Peers pin every second or two, so that they always agree | Not built. A liar can keep each view open for a minute, and at high rates each is a copy of the purses |
| A shorter time limit for a chunk | Not built. An honest server with a region queueing at it, or a far one on a quiet link, takes seconds too |
| Ask a second server for each late chunk | Not built. On a slow link of our own it doubles the traffic |
| Six near servers and two far ones, with a pace only for snapshots that few offer (`20fc5fd`) | Built, and broken by review: see the table |
| Servers take turns and are replaced at random, and every live snapshot must keep a pace (`031d758`) | Built. A second review found that it cost slow links dearly, with no liar |
| **The same, but the pace counts only while the servers left could all be liars, and the disks would do** (`42b7eb8`) | Kept |

The reasoning that held was to stop defending the live snapshot. Only peers' disks are sure: every honest peer has that snapshot, and keeps it while it is read. So the live one is a bet with a bounded stake.
That is about 22 s of waiting, for 2 million purses, if few servers are left, and otherwise the minute for which an honest peer holds it. After two lost bets a ledger is not dropped for another.
The fetch from disks is never given up, and finds prompt servers by drawing at random. Last, the gap that is worth a fetch grows with what the last fetch took.

## Figures

Simulated seconds until ready, one seed each, with modelled costs for a chunk and a cut. There were 4 validators unless it says otherwise. "Never" is 400 s or more, and an empty cell was not run. The cases are two reviewing models', and `SlowFetchTest` keeps the main ones.

| Case | `5fafd56` | `20fc5fd` | `031d758` | `42b7eb8` |
|---|---|---|---|---|
| An empty disk, and no trouble | 6 | 6 | 6 | 6 |
| A fetch of 54 s, on a slow core | 281 | 65 | 65 | 65 |
| One of 40 s, during which the peers write a snapshot | 124 | 87 | 49 | 49 |
| One of 107 s | | never | 223 | 222 |
| A link of 3.2 MB a second | 31 | | 57 | 31 |
| One of 0.9 MB a second | never | 122 | 122 | 131 |
| One of 2.5 MB a second, after a drift on an idle network | 33 | | 569 | 33 |
| Split pins, and a link of 4.2 MB a second | 46 | 52 | 27 | 27 |
| The nearest peer serves well for 6 s, and then drips | never | never | 22 | 22 |
| A lone liar keeps the pace, and stops at the last chunk | 13 | 27 | 31 | 31 |
| 6 near liars of 25, on a young network: five are silent and one drips | over 130 | 166 | 89 | 12 |
| 8 near liars of 33 are silent at the last chunk | over 70 | 110 | 7 | 7 |
| 8 near liars of 25 take 1.9 s a chunk, with a million purses | | | 58 | 41 |
| The same, with 3.5 million | over 180 | | 172 | 98 |

Most of the `031d758` column was run just before that commit's last change, to pruning. The lone liar took 45 ms a chunk in the first two columns, and 55 in the last two. `5fafd56` never asks it.

## Wrong guesses

- **"More servers than can lie" protects the fetch.** It held only at the start. On a slow core every free slot went to the nearest server, so the others' pins went idle and were dropped, and the nearest was then alone.
- **Two far servers defeat a region of liars.** The head and every retry still went to the next nearest, one at a time.
- **A peer that no longer offers a snapshot no longer serves it.** A pin is offered for 20 s and served for 60. The peers' next announcement ended a healthy fetch near its end. That may be part of what happened on real machines.
- **Being asked should keep a pin alive.** It kept split pins apart too, and a drifted validator waited 17 s in place of 9. Taken back.
- **A slow fetch predicts the next.** Remembered for good, it made a healthy validator replay for 82 s after a later partition, where a fetch took 2.
- **Links under 5 MB a second are too rare to matter.** A whole region that returns shares its uplink. And with no snapshot on disks, giving up only began the same fetch again.
- **More patience is harmless.** Six seconds in place of four, to get past two silent servers, failed the test with a lone slow one. It stayed at four.

One test passed at `20fc5fd` by luck of timing, and its later failure showed another fault. A young network pruned the cuts below its only snapshot, which left ten seconds of history. Pruning now waits for two.

## With real processes

`tools/measure region` kills a third at 833 a second, and starts them 40 s later on half a core each, every other one with an empty disk. The commits alternated on one machine, with other work on its remaining cores.
Times are seconds until a validator served, as the median and the slowest of a run. All audits were clean.

| Validators | `5fafd56` | Later commit | |
|---|---|---|---|
| 12 of 37 | 28 and 38; 35 and 46; 40 and 46 | 38 and 44; 36 and 40; 50 and 55 | `20fc5fd` |
| 18 of 55 | 40 and 51; 37 and 49; 66 and 85 | 39 and 49; 31 and 51; 48 and 58 | `031d758` |

**This shows no gain, and does not reproduce the real machines' fault.** In all twelve runs every validator fetched once, and the machine's speed varied more than the commits did. `20fc5fd` was slower in each pair, perhaps by its far servers.
The load's p99 was 0.9 to 1.6 s with either commit, and over 1.1 s in five runs of six with the later ones, against two of six. Where it was looked at by the second, the worst were at the load's start and the kill, on shared cores.
With half a core the present takes three-quarters of what a validator has, so replay is slow whatever it fetched.

Two later runs of `42b7eb8` alone, with 18 of 55, gave 59 and 69 s, and 45 and 63 s. **9 and 1 of the 18 took over a minute**, as ten did in the third run of `5fafd56`. Each fetched once. In those three runs a validator's mean
CPU was 0.46 to 0.48 of a core, against 0.42 to 0.44 in the others, so a slower host is the likely cause. That was not proved.

## Old receipts had the same fault

A peer that timed out once was not asked for history again until all had failed. So one that sent a true record every 1.9 s became the only server, and could keep a validator in `filling` for hours.
Now a server rests for the time that it wasted, times the committee's size, so it takes one member's share of the time however slow it is (`b390065`). In `BackfillTest`, 20,000 heights then come within 5 simulated seconds
beside such a peer. With no liar nothing changed: a wiped validator of 13 was ready after 21.4 and 23.8 s before, and 20.0 and 24.4 s after. No other design was tried.

## What remains

- What is left of slow liars is in [the bug's entry](bugs/slow-liars-hold-a-fetch.md).
- A liar can hold up one batch of old receipts for about two minutes. The validator serves new deployments meanwhile.
