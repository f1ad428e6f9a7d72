# The wait: what is left above the wire

## The roofline

300 validators, 833 a second, the leader in us-west. *Wire* is the mean over the four regions, worked out from the round trips. The other columns are means from
`tools/forecast 300 833 6 1.5 standard none 1`, whose syncs now take 7 ms with a long tail, as measured. At that scale of costs it gave 452 / 572 ms at 41% of a core before
these changes, against a real 427 / 545 at 46%.

| Stage, ms | Wire | Before | After | What is above the wire |
|---|---|---|---|---|
| A block, until its cut comes back | 98 | 152 | 135 | The wait for a cut, 25; a bundle, 9 and now 2; the leader's sync, 8 and now 0; four hops |
| Sync, and notarize | 77 | 8 + 94 | 7 + 87 | A quorum needs nine-tenths of three regions, so the slow syncs count. Three pairings in a row, now one |
| Sync, and finalize | 72 | 8 + 88 | 7 + 83 | The same |
| Run, and certify | 75 | 4 + 90 | 4 + 86 | The pairings |
| The p99 | 390 | 572 | 520 | Asia's wire, a whole wait for a cut, and the above |

| CPU, ms a second, by the prices in `Costs.java` | Needed | Spent |
|---|---|---|
| Deployments: signature, merge and run | 100 | 100 |
| Blocks' signatures | 0 | 27 |
| Three certificates and three votes for each cut | 29, with one of each | 86 |
| Relays' pairings, shared over all | 2 | 10, now 2 |
| 400 frames, and the wakes for them and for 40 syncs | | about 45 |

With a quorum's receipt and a cut each 50 ms, no p99 is under 440 ms. The largest gap is the last round's wire, which only a smaller certificate closes.

## What each change gains alone

Forecast, seed 2: p50 / p99 in ms with all changes but the one named.

| | | |
|---|---|---|
| Before | 449 / 566 | |
| **All** | **415 / 518** | at the same 41% of a core |
| Without unverified sums | 434 / 538 | They also save the relays 3.7 pairings a ballot |
| Without bundles every 5 ms | 424 / 537 | Once too dear. Forwarders now join bundles up, so they add 4% to the frames |
| Without the cut leaving before the leader's sync | 425 / 530 | |
| Without spare bundlers | 416 / 517 | They are for faults, and cost 6 frames a second |
| With cuts every 35 ms | 410 / 519 | Not taken: 48% of a core, for nothing at the p99 |

Overwriting zeros spares a sync the file system's journal. With eight writers on one busy disk its p90 fell from 5.3 ms to 3.6. The vote log reserves 256 KiB at a time, under light loads only.

24 real validators on a quiet machine of 32 cores, with regional delays and 200,000 purses, `fa81eaa` against the commit "Replace a slow leader at once, and shorten each round". Three runs each, in turn, of 20 s after 30 s of
warming up, not audited:

| | Before | After |
|---|---|---|
| p50 | 408, 414, 420 | 385, 386, 390 |
| p99 | 525, 532, 537 | 496, 497, 506 |
| A sync's mean, ms | 2.4, 2.6, 3.2 | 2.1, 2.1, 2.2 |
| CPU, with the compiler still busy | 60%, 61%, 70% | 59%, 60%, 63% |
| A leader that runs 50 ms in 900, for 5.4 s: replaced after | 5.7 to 6 s | 0.44 s twice. In the third run the term was already ending |
| The p99 of those 10 s | 5,073 to 5,947 | 991 to 1,187 |

## The fixed cost is not much lower

Each of these was priced, and none built.

| Idea | Why not |
|---|---|
| One frame, sync and pairing for all open votes | Each round then waits for the next cut: 25 ms more, twice |
| No sync before a vote to finalize, and no skip after a restart in views that were voted for | A leader that splits its voters, and then a power cut everywhere, would deadlock for good |
| Verify a checkpoint only when our own users wait for it | 1.5% of a core, and every read and event waits longer |
| Each relay serves half its region, and the other half only if its partner is silent | 1.5% of a core, and each half then waits for its own relay, not the quicker one |
| One signature for a bundle | A lane's blocks must be its own word, or a leader could get it held back |

## The pacemaker

The old timeouts watched finalizations, so a leader that woke for 50 ms often enough kept its term. A debt for overdue cuts covers the dead, the paused, the new and the stuttering leader with one number. Three things
keep 350 ms from being hasty: no debt while the leader's five views ahead are used up, none for the judge's own stalls, and backoff. The timeout on finalization stays, for leaders who cut but lie.

Forecast at 300, one seed. The worst second's p99, in ms:

| Fault | Before | After |
|---|---|---|
| A leader that stutters | 2,863 | 837 |
| The leader's region and 24 more go silent | 2,284 | 1,736 |
| The same, killed, at 100 validators: the longest wait, over four seeds | 1,076 to 1,150 | 907 to 942 |
| The same at 300: the p99 afterwards | 721 | 705 |
| A tenth paused for 5 s. Before, the leader changed; after, it was not among them | 1,696 | 567 |
| A rolling restart, 16 at a time in the file's order. Before, it met twelve leaders in a row; after, none | 2,395 | 608 |
| 99 rejoin after 9 s | 2,369 | 982 |
| An even split ends: back to the usual wait | 5 s | not better than 4 s |

Three mistakes on the way:

- The roll call ran only while a leader was in debt, so it stopped during the quick skips that it had made possible, and every sixth silent leader cost a timeout.
- Cuts under way are still notarized after the leader dies, and move the view on. Voters repeated their skip only after 250 ms, in half the seeds. They now follow at once unless new cuts are coming.
- A voter whose own link to the leader was down ran up debt though cuts came through relays.

Those who rejoin voted to finalize at once, were listed as present, and became relays while their cores were full. Holding those votes back took the worst second from 1,632 and 1,368 to 840 and 1,117 (100 validators, two seeds).
Attaching resent blocks to their cut made it worse, 1,252 and 1,579, and was dropped. A spare bundler needs its own kind of hop, since sender and receiver often hold different rosters.

The new timing also led seed 384 to an old deadlock. A snapshot could be durable before the cuts below it, and a restart from it forgets their votes. After power cuts everywhere, a validator one cut short
found that cut nowhere. Snapshots now wait for the archive's sync.

## Placing leaders

| Option | |
|---|---|
| Cuts carry the set of leading regions | Not built. A lying leader picks the set that makes the next leader a liar, and so on for ever, unless voters judge the set by their own measurements; and then their disagreement stalls honest terms |
| A leader names a deputy | Not built. Everyone who restarts must learn of it, even if the leader has died since |
| **A far leader declines** | Chosen. It needs no agreement, and it takes over two-fifths to say that they are nearer, so some honest leaders always stay |

By mean round trip only asia declines. That gave 374 / 487 against 383 / 489 with no region named (16 validators, 215 s), and where asia is named as remote nobody declines. That is what we kept.

By the longest round trip us-east declines too (61b3098). That gains nothing for a quorum's receipt, and by the wire 66 ms of the p99 for a short one, which is off by default. The price is the skip: the longest wait in 215 s
rose from 557 to 699 ms, and to 929 when two decline in a row. Declining only once the term had begun cost 884 for a single one, so leaders give notice. `--remote` stays, since it saves the skip and is part of existing networks' fingerprints.

Once short receipts became the default, the longest round trip came back.

## On real cores

All of the above was judged on the simulator or on spare cores. A profile of eight of 300 real validators, at 0.59 of a core:

| Share | | Share | |
|---|---|---|---|
| 21% | Running cuts | 9% | The collector |
| 17% | 60 pairings a second, at 1.5 ms each | 6% | Saving state and history |
| 6% | Deployments' signatures | 4% | The compilers, after four minutes |
| 5% | Blocks' signatures | 2% | Signing votes |

The rest is frames, wakes and books, none above 2%. Each change below was then run on 60 validators on eight machines of eight cores, with short receipts, for 60 s after 80 or 100 s of load. They are single runs, each on top of the kept ones before it.
**These machines share their hosts.** One Ed25519 check took from 38 to 76 µs on an idle one, and up to a third of a machine's time was stolen, so under 40 ms of difference proves nothing. The counters are better evidence than the waits.

| Change | p50, p99 | By itself | Kept |
|---|---|---|---|
| Before, at 300 validators | 422, 626 | | |
| [Blocks with the cut](blocks-with-the-cut.md), and us-east declines | 416, 612 | No fetches, and 15 to 25 ms off a block's way | yes |
| A save of state spread over 6 s | 403, 553 | Ends a spike to 700 or 1,000 ms every 10 s | yes |
| A checkpoint verified only when awaited | 403, 558 | Two of three such pairings at 300 validators, by count. At 60, half of all cuts hold a validator's own block | yes |
| Restart points staggered | 472, 784; 432, 653 | Not shown: in both runs one or two machines lost 12 to 34% of their time | yes, for the reason below |
| A young generation of 160 MB | 399, 551 | Pauses fall from 4.5% of the time to 2.6%, for 170 MiB | no |
| Generational Shenandoah | | No validator became ready, at 970 MiB | no |
| Scheduler slices of 0.1 ms for the loop, and batch class for bulk work | | No difference in any 10 s span | no |
| Both Miller loops in one call | | 1,143 µs against 1,203 | no |
| Vectors without bounds checks | | Within the noise, though the profile blamed them for 5% | no |

**The p99 was the snapshots.** Every validator saved a restart point at the same height, 30 MB at 25 MB a second. An 8-byte change rewrites a page and its branches, so that is 4 KB for each deployment and four-fifths of all
writes. Spreading the save ended the spike, but left the median 50 ms worse for as long as it ran: a view that stays open makes every touched page a copy, and the collector's time doubled. Only the minute's offered snapshot needs a common height.
So the others are staggered, and take 2.5 s.

What is left above the wire for a user beside the leader is about 100 ms: 25 for the next cut, 17 for a block's hops, 15 and 25 in the two rounds of votes, 10 to run, and 14 for the door and the short sum. A round waits for the ninth decile
of syncs, collections and run queues in three regions.
