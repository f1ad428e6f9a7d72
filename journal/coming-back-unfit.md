# Those who rejoin, and leaders who lie to one region

Times are in ms. Forecasts run the real consensus code on simulated cores.

## A leader that sends false votes

A test of short receipts had once been made to pass by moving its liar off the leader. With the liar back, its region got no receipt in 4 s. Two faults met.

- **Only a liar's own region hears its votes,** so only that region ignored it, cuts and all. A quarter of the committee cannot have a leader skipped, and the rest went on.
- **A fetch began again at each finalization.** The walk down the chain starts from the newest one. Its cut was asked of a neighbour, who lacked it too, and before anyone further away was asked there was a newer one.

The second needs no false vote. A leader that merely says nothing to one region starved it for the whole term, which no lie of the simulator's had tried. It is now `SHUN_A_REGION`.

| 300 payments, 24 and 60 validators | False votes: the longest wait | A region shunned: served of its 75, and the longest wait |
|---|---|---|
| Before | 1,600; 2,264 with six unserved, and a change of leader | none |
| A walk keeps its goal | 1,614; 1,897 with six unserved | about a third, 2,546; 2,176 |
| **And relays pass cuts to one another, and an ignored peer counts as unlinked** | 440; 443, with no change of leader | all, 1,101; 867 |

Hearing an ignored leader's cuts all the same was the narrow fix. It does nothing against shunning, or a broken link. Passing cuts between relays costs 48 frames a cut in the whole network.

A leader also writes the list that relays are drawn from, and can list only the dead for one region. That region then follows by polls and fetches, within about 50 cuts. Voters cannot check the list, so that was left.

**One rule for unlinked peers.** The roll call had a test of its own for leaders with no link, added to get a count of frames under its bound. Real links queue nothing for a later link, and only the simulator counted such frames.
`Peers.send` now drops them for every caller.

## A third that rejoins

On 300 real validators, the majority's p99 was 1.5 to 4.2 s as 98 came back from a cut-off of 18 s. The forecast said 982. Metrics taken every 2 s showed what it lacked:

| On real machines | In the forecast until then |
|---|---|
| Links came back one by one, over 3.5 s | All at once |
| Catching up took 15 s on a full core, while the loop went on | One long task, during which the validator said nothing |

So one that was 300 cuts behind and had half its links voted to skip twice, and sent 12 sums as a relay. Those it served lost their votes, and with a third out nearly every vote is needed: the majority saw 9 of
its votes to finalize certified in 2 s, where 33 is usual. Such a validator had been meant to keep off the list by not voting to finalize. But it voted as soon as finalizations paused, which its own bad relaying brought about.
A pause and one vote to skip also make a leader resign, and a third of the next leaders were just as far behind. That would explain the one silence of 2.8 s, though no log of it was kept.

I had also suspected old frames, handshakes, and fetches on the majority's loop. A broken link's frames are dropped, and the majority's CPU rose by nothing that could be seen. The forecast now charges for handshakes.

| Option | |
|---|---|
| List only those who sign recent checkpoints | Not built. It needs no frame, but says nothing of links, and the list is forgotten whenever finalizations stall, which is when it matters |
| The leader waits some seconds before it lists a newcomer | Not built. Catching up takes anything from none to minutes |
| **A validator judges its own fitness, and asks the leader to excuse it** | Chosen. It can excuse only itself. It measures itself against what a quorum has certified, so a slow network makes no one unfit |

Forecast, 100 validators at the peak and 60% of a core. The worst second's p99 after the healing, by seed; with a third out it is about 780 anyway:

| | Before | After |
|---|---|---|
| A third at random | 1,210; 1,113; 1,039 | 823; 804; 789 |
| A region and others | 1,113; 1,238; 1,129 | 819; 821; 797 |

Thirteen real validators ran on a core each, 75 to 90% full, at the peak, while four were cut off for 18 s, twice. The worst second's p99 after the healing was 1,507 and 614, against about 600 before it. The 1,507 was not explained.
There links come back at once, so it tests only the catching up. In the first seconds of each cut-off it was 4,092 and 5,299, since a third of the doors went on admitting.

On 300 real validators, with all of this entry but the clients' last change, the majority's worst second as 97 rejoined had a p99 of 1,250, with no silence. A tenth paused gave 670, and 97 killed 1,010. Each is one run.

## Going round silent relays

Votes waited 500 ms before they went to the aggregators, and cuts 400 before they went to everyone, once for each round. Both now wait a quarter longer than the usual round. Votes on cuts that were under way then go to the aggregators at once,
and the leader lists only those whose votes ended the stall. A voter that lacked the parent of a new term's first cut used to ask the dead leader, and then anyone. It now asks the new leader, and those who are listed.

The longest wait, as a mean over ten seeds, at 52 validators:

| | Before | After | And with blocks that travel with their cut (12 seeds) |
|---|---|---|---|
| A third goes silent, but not the leader | 1,886 | 1,537 | 1,112 |
| The leader's region and others go silent | 1,281 | 1,229 | 1,411 |
| The same are killed | 1,014 | 947 | 972 |
| A tenth is paused | 640 | 710 | 594 |

The middle column also had a quicker resending of blocks, which their new path made needless. Only the first row is clearly better. Checkpoints keep the old wait, since most are no longer verified, and their gaps would pass for stalls.

**An even split** is back to the usual wait about 3 s after it ends, if links take 3.5 s to come back, and doors were closed. Until most links are up, each new leader fails. Nothing here shortens that.
With one side's doors left open for all 18 s it took 9 to 17 s, to work off what they had admitted.

## A leader whose cuts are of no use

Real liars under the witness broke the bound on waits twice. A leader that kept blocks from its voters held its term for all 13 s, with a p99 of 6.3 s. It sent its cuts on time and then "waited for votes", for which it owed nothing,
and some cut was final just often enough. A voter now holds against the leader the time in which it has a cut and cannot vote for it. Counting a cut as received only once it is voted for was simpler, but would allow an honest leader 350 ms
to go round silent relays, and with a third out a single vote to skip ends a term. Two signed cuts for one view end it at once, and blocks may be left out for 1.5 s, not 3, unless there was a stall.

The longest wait in the simulator, with 13 validators of which three more lie, and with 24:

| The leader | Before | After |
|---|---|---|
| Withholds blocks | 1,750 and keeps its term; 1,953 | 1,484; 1,398 |
| Signs rival cuts | 3,007; 2,524 | 685; 537 |
| Cuts an hour ahead | 2,533; 2,523 | 847; 888 |
| Empties most cuts | 1,286; 1,211 | 829; 888 |

Under honest leaders, one seed of 36 changed: a third that went silent cost 2,438 in place of 2,065.

## A liar's own door

With two of 13 real validators telling ten lies in turn, the audit was clean, and the p99 was 1.7 s for as long as their lanes were held back. A liar admits, and passes every probe, so each of its clients paid for a copy.
Its late answers also taught the client to wait longer. The Java client now passes over a validator for 30 s once copies have twice done its work, the second time for a deployment sent after the first was found out. So one stall of the
network costs no validator its place. A liar that serves every other deployment is not caught.

**A region that is cut off with its clients** admits for 5 s, and on 300 validators those deployments waited up to 6.6 s. Early copies went to neighbours and used up the budget in a second, and no prompt receipt refilled it. The first copy now leaves a region that has
served nothing sent since, and is refunded if the other region answers first. In an overload the original answers first at least as often, so the budget still runs out. With two of 8 real validators cut off, the worst seconds' p99 fell from 4,500 and 3,338 to 2,135 and 1,459, one run each. TypeScript's second copy needs no budget, and always left the region.
