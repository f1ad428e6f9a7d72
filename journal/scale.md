# Three hundred validators

## The problem

Each validator has one core for 833 deployments a second, 20 cuts a second with three certificates each, and its share of
relaying. Whether that fits, and what queueing adds to the wire time, cannot be seen on one machine: 64 validators already
starve 32 cores while their compilers warm up.

## A forecast first

No machines could be had at first, so we charged each piece of work its measured time on a simulated core, under the real
consensus code (`tools/forecast`; the prices are in `Costs.java`). Execution is a cost alone, a collection pauses each core for 14 ms
about once a second, and a few validators get most of the traffic. 300 validators, 833 a second, one run and seed a cell:

| Design | p50 / p99 ms | Core used, median / most | With cores half as fast |
|---|---|---|---|
| **Pipelined leader, relayed votes, bundles** | **408 / 515** | 29% / 31% | 468 / 591, at 56% / 58% |
| A new leader every view | 487 / 639 | 21% / 23% | 548 / 705, at 40% / 45% |
| Blocks sent to everyone | 398 / 503 | 36% / 69% | 490 / 630, at 64% / 98% |
| Votes and blocks sent to everyone | 689 / 809 | 97% / 100% | not run |

Direct blocks win by 12 ms on fast cores and lose by 39 on slow ones, where the busiest lanes' owners saturate. So bundles
stay. The losers remain as values of `Tuning`, since small committees send directly and the simulator needs short terms.

The paces turned out to be flat. Against 412 / 519 ms: cuts every 35 or 70 ms gave 404 / 510 and 424 / 535; bundles every 10 ms
gave 406 / 510 for a quarter more frames; letting votes run 8 views ahead changed nothing; and relays that linger 2 or 10 ms
in place of 5 gave 404 / 515 and 423 / 531. Only the last was changed, to 3 ms.

| Other forecasts | Result |
|---|---|
| 1,000 validators | 449 / 572 ms, a third of a core |
| 2,500 and 8,333 a second, at half the cost to stand for two cores | 413 / 536 and 518 / 651 ms |
| The leader's region and 24 more killed | finality resumes in 0.9 s; then 590 / 647 ms |
| The same, going silent with their links up, three seeds | resumes in 1.9 to 2.0 s; then a p99 of 804, 1,095 and 1,221 ms |

## Then real machines

The forecast for slow cores, 468 / 591 ms at 56% of a core, turned out close to release 0.1.0's real 451 / 572 at about half a core, and
nothing needed changing to go from 64 validators to 300. It was wrong about three things.

- **With 99 killed** it gave a median of 590 to 740 ms, and the real one was 1,106. When every vote is needed, each round waits for the
  slowest of 201 processes on shared cores, and the forecast's cores are all alike.
- **The flood** was not in it. The door's rules were tuned on 8 and 16 validators, where each door sees enough of a flood to stop
  reading it: 14% got through. At 300, 94% did, and the honest p99 was 12 s, falling to 2 s after 25 s. That flood shared the honest users' addresses;
  from machines of its own it gave 7.6 s. Per-lane allowances have a
  floor that lets one large deployment in, so their sum grows with the committee. A budget that the leader enforces for the
  whole cut is the next thing to try. Leaders were also timed out eight times while the cores were full, which cost seconds
  each; the timeout shrinks back after one finalization, and should probably do so slowly.
- **A thousand validators** on 280 cores never got as far as voting. After two minutes each had about 550 of its 999 links, the
  number had stopped rising, and new links kept failing with "no hello came". We did not find out whether the starved cores, the machines'
  tunnels or our dialling is to blame.

One audit of the flood reported eight unjustified refusals. The audit was at fault: see [load-and-audit.md](load-and-audit.md).
The same unchanged audit over all four records was clean.

[door.md](door.md) and [strain.md](strain.md) have what was done about the last two.

## The designs on real machines

300 validators on 320 cores at b6c27af, 833 a second, with `Tuning` changed for each row. Each is one audited run on a new network, from
its 15th second to its 45th, with the long terms' leader in us-west.

| Design | p50 / p99 ms | Worst region's p99 | Machine idle |
|---|---|---|---|
| **Pipelined leader, relayed votes, bundles** | **445 / 559** | 575 | 47% |
| A new leader every view | 542 / 727 | 751 | 65% |
| Blocks sent to everyone | 454 / 633 | 770 | 34% |
| Votes and blocks sent to everyone | 2,169 / 4,587 | 5,159 | 25%, at a quarter of the pace |
| Cuts every 30 ms, bundles every 8 and not held, relays lingering 1.5 | 452 / 599 | 692 | 26% |

The order is the forecast's. The last row was meant to bring the median to 400 ms. It saves about 25 ms of waiting, and lost them again in
queues for the cores.

## Floods and bursts at 300

Honest p99 in ms, with 10,000 hostile deployments a second spread over all validators. The quiet p99 was 530 to 620.

| Commit | The flood | p99 | Without its first seconds |
|---|---|---|---|
| 0.1.0 | 40 s | 12,279 | |
| 6084547 | A network's first, 45 s | 1,200 | |
| 6084547 | Its second, 30 s, not audited | 675 | |
| 2b442b0 | A first, 40 s | 911 | 624, after 3 s |
| 7fc8098 | A first, 60 s | 883 | 591, after 5 s |
| c4ec2db | A first, 60 s | 851 | 571, after 5 s |
| c4ec2db | Its second, 60 s | 617 | |

In the first four, flood and honest load came from one process and began together, so a cold generator was counted as the flood's doing.
Later floods came from a second process, a minute into the load.

One load at 7fc8098 went wrong through our own mistake. The generator in us-east was given a start time 10 s after the others', so it
derived other ids for the same auctions. A quarter of all deployments then pinned an auction that never came, waited their 30 s and were given up as
unserved. Their senders came to be doubted too, so that some 3% of transfers and settlements in us-west went unserved with them. The audits were clean, and the median
in the other three regions stayed at 500 to 590 ms.

A five-fold burst that followed on that network was served whole at a p99 of 1,534 ms. But it made many bids late: 1,930 of Asia's 4,418 were refused.
That cost the busiest payers their standing, and their deployments waited up to 14 s after the burst had passed: see [late bids](door.md#late-bids).

## A thousand

| Commit | Cores each | Ready after | p50 / p99 at 833 a second |
|---|---|---|---|
| 0.1.0 | 0.28 | never | |
| 6084547, not audited | 0.32 | 60 to 70 s | 2,505 / 5,173, with no idle time on some machines |
| 170b2a1 | 0.57 | 29 to 41 s | 886 / 1,721 from the 30th second, and still falling at the 120th |

In the last, a validator fetched a block about five times a second, against 0.4 at 300, so bundles often lost their race with the cut. That is
where to look next.

## The median's goal

With the leader outside Asia, wire time alone is about 300 ms for the median user. The wait for the next cut adds 25, and each of the three rounds some 30
for syncs, relays, pairings and stragglers. Two ways to drop a round's worth were reasoned about, and refused.

- **Run a cut once it is notarized**, and send the checkpoint's vote with the vote to finalize: about 90 ms less. A notarized cut can still be
  dropped, and its deployments would then have been run and rolled back, which we promise never happens.
- **Certify a checkpoint with 100 signatures**, since one of them is honest: about 60 ms less at the median, and nothing at the p99. But two
  results of one height could then both be certified by a fault in execution, and released clients ask for a quorum.

## Fallbacks that fed an overload

On a starved machine with 64 validators, every vote was later than its 500 ms, so every validator sent its votes to everyone,
the leader resent 319 proposals to everyone, and lanes resent their blocks to everyone. Each fallback was meant for dead
relays, and made slow ones slower. Now votes and proposals go to everyone only when certificates have *stopped*, and late
blocks go to the leader and the bundler alone.

## Warm-up

The compiler needs about 12 CPU-seconds, and on one core it takes them from the validator. An ahead-of-time cache trained on a
loaded validator cut the CPU of the first 30 s from 27.6 s to 24.0 and the cold p99 from 296 ms to 173 (two validators, no
delays, one run each). It needs a training run under load at every build, and was at first not kept. It later proved the largest gain: see
[warm-up.md](warm-up.md). It was taken up again later: see [warm-up.md](warm-up.md).
