# Strain: keeping trouble from making more work

## The problem

Three failures on real machines had one shape. A thousand validators never finished linking. A flood got eight live leaders timed
out. And sixteen validators offered a fifth more than their limit served half of it. In each, consensus answered slowness with more
messages, or kept its full pace while the load starved.

## Asking and appealing

A starting validator asked every peer that had not said `ready`, every 400 ms. When all start together nobody is ready, so at 550
links each sent and answered 2,750 frames a second. That starved the handshakes below the quorum, which alone would have ended the asking.
[links.md](links.md) has the reproduction. We had suspected the dialling, the tunnels and the cores; the rule that messages must not
grow with the committee had been tested only in the steady state.

Now a peer is asked once, and again only while its answer is still needed, 32 at a time.

Votes to skip, and stuck votes, went to everyone each 500 ms: a million frames a round.

| Option | Result |
|---|---|
| Skip votes through the usual relays | Not built. Relays are drawn from a cut's list of who is up, and are dead just when a region is |
| Eight aggregators drawn for the term | A silent leader of 16 was no longer replaced within 2 s, and the test failed. We changed two things at once, and do not know which mattered: the next leader became an aggregator, and timeouts no longer start stretched |
| Aggregators first, then everyone each 10 ms × the committee's size (054fb03) | All get stuck together, so all appealed in the same second. Each burst cost 25 to 420 retransmissions in the rig |
| **Aggregators, and 50 others in turn with each appeal** | Chosen. The same mean rate with no burst, and one path in the code |

With these, 1,000 validators on 320 cores were ready within 70 s of starting.

## The pace

A cut costs each validator three signatures, three pairings and some twenty frames, whether it holds 4 deployments or 4,000. At 20
a second that is a quarter of a core. Fewer cuts when cores are short leave more for the load, but what says that they are short?

| Signal | Why not |
|---|---|
| The rate of deployments | It would slow a large machine that has no need |
| The process's share of its cores | On a shared machine it does not know how many it has |
| The wait from cut to checkpoint, over the least seen | Losing a region raises it with no core short, and the least is forgotten under a long load |
| **How long final cuts wait to run here, or over 400 ms to be certified** | Chosen. Each validator has it without asking, and it falls as soon as the slower pace frees the core |

The forecast showed no gain (608 / 751 ms against 609 / 760, at 1,800 a second on slow cores), since it runs a cut the moment that it is
final. Real machines did. 300 validators on about a core each had reached a p99 of 5.2 s at 2,500 a second. With the pace, and the same
round's other changes, they held 1,458 ms at 2,500 and 1,677 ms at 3,500 (20 s each, not audited), with cuts every 70 ms on average.

The first version was wrong at the other end. Four validators at 27,000 a second served 17,900, against 26,000 with no pace, since a cut
of 200 ms reached the limit of 2 MiB. Cuts are no longer held back past 512 KiB.

Timeouts stretch with the pace, and shrink by a quarter of their usual length a second, where one finalization used to reset them.

## Bundles

Bundles were 200 of a validator's 480 frames a second, though only the leader needs blocks early. It now gets them directly, and each
region's bundler passes small ones on together. p50 / p99 in ms:

| Small bundles | Forecast, 200 validators | The same, cores half as fast | Frames a second | 300 real validators | Machine idle |
|---|---|---|---|---|---|
| Passed on at once | 400 / 506 | 457 / 574 | 530 | 434 / 558 | 39% |
| **Held until the next cut, or 25 ms** | 406 / 516 | 465 / 583 | 380 | 445 / 559 | 47% |
| Held until the next cut, or 50 ms | 409 / 519 | 478 / 595 | 355 | | |

The real runs are one each, of 30 s. It is a close trade: about 10 ms at the median for an eighth of the work, and the same p99. We took
the headroom, since a flood and a burst are decided by it. The earlier way is at 054fb03.

Relays that serve several views in a row would let acknowledgements ride on frames, at 1.1 to 1.3 packets a frame in place of 2.
That was not built: the machines' tunnels turned out to take only 0.3 of their 8 cores.
