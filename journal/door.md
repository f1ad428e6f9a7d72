# The door under a flood

[One rule](admission.md) has since replaced the standings and rations described here. It keeps the shared budget and the random wait.

## The problem

Ten thousand hostile deployments a second, spread over 300 doors, are 33 at each: no door can see a flood. Yet whatever one door
admits, all 300 validators check and run. The API's budget for waste ([api-under-flood.md](api-under-flood.md)) deals with what is turned away.
This is about what is valid and paid for.

## The first design

We priced the freight workload first (20,825 deployments, in modelled microseconds): the medians of its kinds lie from 118 to 236,
and the dearest, a long payout, was 314. So there is a wide gap between honest and bloated. Everything up to 400 from a source and payer in
good standing enters freely, and all else shares an allowance that is fixed for the network and divided by the number of lanes.
A flood of any size then costs each validator the same few percent. What no door can know beforehand (refusals, copies, runs that
a deployment wakes, one payer's total) is learnt from final cuts, which all doors see.

Rejected without building:

- **A rate for each source.** One honest connection carries hundreds a second, and a hostile one five.
- **Switching a busy payer off and on.** The feedback takes 400 ms, in which a flood gets 4,000 in. All doors instead admit a
  fraction of that payer's submissions, which converges.
- **A share for each program.** It would stop a flood of one tiny program, but a few hostile deployments of another could then throttle a
  network whose honest traffic is all transfers.
- **A home lane for each payer.** It adds a hop to every honest deployment.

## What failed on 8 and 16 validators

Runs are of 8 or 16 validators with regional delays and 833 honest deployments a second, on one shared 32-core machine whose load
average was 40 to 130. The counts are sound and the waits are rough. The quiet p99 was 530 to 570 ms.

1. **One queue, fair among sources.** The flood used 2,048 connections, so an honest connection was one source in 257 at its door, and
   its mean wait there was 156 ms over a run. Large deployments, and sources whose last one failed, now wait in a slow line with a
   tenth of the budget.
2. **Tiny deployments that wake long runs** are light, paid for, and spread over 1,000 keys. 4,500 a second got in, and the honest p99 was
   1,678 ms. The long runs that the same senders were refused now count against their standing. After that the p99 was 486 ms once
   the flood was 15 s old, but over 2 s in its first four seconds, on cold validators, while each new connection used up its credit. We then cut that
   credit from five refusals to two.
3. **Honest traffic earned the flood its room.** Each light deployment added 40 to the allowance, for long lists that turned out to be
   light themselves. It adds 10.

With all three fixed and all kinds mixed, the honest p99 was 507 ms from the flood's 20th second on, and 1,684 ms before that.

## What failed on 300

The honest p99 was 7.6 and 12.3 s, against 0.57 s ([scale.md](scale.md)). Dividing the allowance among lanes had been the mistake. A
lane's share was 100 a second and a deployment may cost 100,000, so each lane needed a floor, and 300 floors are no bound. The
scatter of up to 5 s only spread them. And a source kept its good standing however much junk it sent, so its light deployments got in.

## One budget, read off the blocks

| Option | Why not, or why |
|---|---|
| The leader enforces a budget for each cut | Not built. Blocks have been sent and checked by then, and leaving one out holds back the honest entries behind it in its lane |
| Lanes take turns | Not built. For a lone sender to wait under 2 s, a turn is 7 ms, so thirty lanes go before any hears of the first |
| A uniform random wait | Not built, for the same reason: a tenth of the doors go within one block's journey |
| **A wait whose odds grow exponentially** | Kept |

All doors charge one bucket for the dear entries in every block that arrives, 30 to 250 ms after it was made. While the bucket is open, a
door waits `0.25 s × ln(u × other lanes × cost ÷ 15,000)`, with `u` uniform. All doors together are then expected to have let in
`15,000 × e^(t ÷ 0.25 s)`, so the overshoot is a factor of about e whatever their number. A door that sees the bucket close starts
again. Debt is repaid, so the rate holds too. The idea is that of feedback suppression in multicast.

The bucket has three views with different rates, one for each standing. With one rate and a reserve, a flood that is known as one
would still get the whole rate. With its own slow view it gets a sixth, and the others' views stay full.

`WideFloodTest` feeds real throttles with a model of the flood's kinds, sizes and bounds. The table has what got in, as a share of every
validator's core by the door's prices, for one seed each. No honest light deployment was denied, each on a new connection.

| Flood | Doors | First second | Seconds 5 to 8 | An honest newcomer's 2 KB program waited |
|---|---|---|---|---|
| All kinds, 4 connections a door | 16 | 8% | 1.7% | 0 and 0.1 s |
| | 300 | 16% | 0.8% | 0 and 0.7 s |
| | 1,000 | 22% | 2.0% | 1.8 and 1.5 s |
| All kinds, a new connection each time | 300 | 23% | 5.2% | Mostly denied. A proven source's 60 KB waited 1.3 s |
| Only long runs and their wakers | 300 | 41% | 0.5% | |
| The same, a new connection each time | 300 | 52% | 4.9% | |

On 300 real validators at `6084547`, 7.5 to a machine of 8 cores, with the flood from the honest users' own addresses:

| Load, in this order | p50 / p99, ms | Worst 3 s, p99 | Hostile entries a second |
|---|---|---|---|
| The network's first flood, 45 s | 556 / 1,200 | 1,786, the first | 135 |
| Quiet, 30 s, under a leader in Asia. Others gave a p99 of about 570 | 521 / 620 | 651 | |
| A second flood, 30 s | 457 / 675 | 806, the first | 149 |

In the first flood's first 5 s a validator used 89% of a core against 47% when quiet, and the optimising compiler had 26 of that. Training
validators on a flood seven times as heavy changed nothing (15% for the compiler against 15 and 18%, on four validators).
The flood took the newcomers' rate and not the doubted's, probably since its pools kept opening connections.

On eight validators no gain could be shown. `tools/measure trouble 8` ran three times, on 14 cores shared with the flood's generator and
with other work (load average 11 to 37). The audits were clean.

| | Quiet p99, ms | Flooded at all | At one | A validator's share of a core, quiet and flooded at all |
|---|---|---|---|---|
| `087ed48` | 484 | 847 | 549 | 0.61, 0.68 |
| `1171159` | 504 | 1,151 | 594 | 0.66, 0.73 |
| `7fc8098` | 593 | 1,156 | 595 | 0.62, 0.66 |

The validators' CPU hardly rose and the generator ran later, so the shared cores may be the cause, but we did not prove it. At 33 hostile
requests a second for each door, as among 300, eight gave 591 ms against 552.

### Wrong guesses

- **Bounding the dear ones is enough.** A flood of only long runs then got 88% of a core with its light half, from sources that had
  done nothing wrong yet. Hence the ration for programs with no record, while a door sees signs of a flood. Rationing any program
  that surges was rejected unbuilt: a few hundred paid transfers a second would then lock out every newcomer's transfer.
- **That ration can be applied before the check.** The door then never saw that half of them were long runs, thought the flood over, and let it in again.
- **Blocks can be believed.** One lying validator could keep the bucket empty with a small entry a second that declared a long run. A lane
  is now charged only what an honest door could have let in, and that is set so that a third of the lanes cannot keep it empty.
  They can for a while, with what they have saved up.
- **Halving every view during a flood is free.** At 1,000 doors the honest newcomer waited 4.2 s in place of 1.5. Not kept.
- **A pending program has been paid for.** One that waits in the lobby has not, and a second, light call would have carried it past.
- **The doubted need no more room on a busy network.** At 27,000 a second, honest staff of overdrawn company purses were denied
  thousands of times. Light deployments earn them room again, but only while there is no flood.

**Carried runs** were left alone. A loop of 1.3 million steps took 80 cuts, at 3 to 5 ms of one core each and 9 ms cold, so at most a tenth
of a warm core. That is two to four times its price, which is one reason for the low rates.

## Past the limit

Sixteen validators served 3,600 a second, and 1,983 when offered 4,400 ([peers.md](peers.md)). Waits passed the clients' patience, so
they sent copies, and deployments ran only after their senders had given up.

A fixed rate cannot work, since the limit runs from 2,000 to 28,000 with the hardware. Closing the door while waits are long
was rejected unbuilt, since all who were turned away come back when it opens. So each door keeps a window. In `BacklogTest`'s model
the network serves 2,500 a second and is offered twice that, and those who are denied come back each second:

| The window | Longest wait at second 10 | 20 | 30 | 40 |
|---|---|---|---|---|
| As many as came out in the last 2.5 s (`774e421`), 4 doors | 5.1 s | 3.4 | 4.5 | 5.0 |
| The same, 300 doors | 5.1 | 4.0 | 4.8 | 5.7 |
| **Scaled in each round trip by 2.5 s over the wait**, 4 doors | 5.0 | 3.2 | 2.9 | 3.0 |
| The same, 300 doors | 5.0 | 3.3 | 2.9 | 3.0 |

The first let each door keep its best stretch. The 5 s at the start is what got in before any door could know. The network stayed
full throughout, and a five-fold burst of 5 s was served whole.

Four real validators were held to two cores of a shared machine and offered 6,000 a second for 25 s, about twice their limit. These are
single unaudited runs, one after the other, each with its own release's client:

| | Receipts a second, seconds 5 to 45 | Unserved, of 150,000 |
|---|---|---|
| 0.1.0 | 1,770, and falling | 62,505 |
| `7fc8098` | 3,250, with no trend | 6,313 |

About a tenth of the entries were still copies. Overloads of 4,500 and 5,000 a second on a much busier machine had the same shape.

Two things showed only on real validators. Long waits made honest bids late and honest clients send copies, which cost them their
standing, so both count a quarter while the door is limited. And at 3,500 a second one busy validator of 300 fell 13 s behind while the
network was well, so a door now closes as soon as a quorum is 0.75 s ahead of it.

## Late bids

After a five-fold burst on 300 validators, the worst region's p99 was 5.8 s and some deployments waited 14 s ([scale.md](scale.md)). We had
blamed the connections' credit. It was the payers'.

A throwaway model showed it: 300 real doors and lanes, one real ledger, the freight workload, an imitation of the client, and in place of consensus
a queue that serves 3,400 a second. Every denial was of a payer in doubt on a connection in good standing. The auctions that a burst opens draw more
bids than the lower rate has room for, so the generator sends them late, and for many seconds most are refused. A busy payer's 40 free refusals were then gone, however
long its good record. All doors learn that from the same cuts, so failing over did not help, and each door's part of the ration for the doubted is one
deployment in 4.5 s. Its bids then came later still. With four validators that part is 16 a second, which is why small networks hide the fault.

| Option | Why not, or why |
|---|---|
| Forgive calls to a retired name | Not built. Anyone can retire a program once and call it for nothing ever after |
| Forgive those that were admitted before the retirement | Not built. A sender can time its own retirements, and honest retries after a stall come later |
| Read the doubted's ration off the blocks, as the dear budget is | Not built. It would let more in during a flood's first seconds, which are already the worst |
| **Save what a good record earns** | Kept. Three deployments that run still buy one refusal, but it can be had later, up to 1,000 |

So a hostile sender gets no refusal that it could not have had before. Savings do not pay for long runs or copies. An expired deployment used to earn
credit, though it is free, and now earns none. `LateCallsTest` holds both: without savings, 91 of its 200 late bids are denied.

| In the model, from 10 s before the burst | Worst region's p99, ms | Longest wait | Denials |
|---|---|---|---|
| A burst of 5 s, four seeds, before | 7,245 to 8,828 | 15 to 21 s | 2,592 to 4,473 |
| The first three of them, after | 1,513 to 1,521 | 1.6 s | none |
| A burst of 10 s, serving 4,000 a second, one seed, before | 8,687 | 23 s | 11,162 |
| The same, after | 844 | 0.9 s | none |

It has not been repeated on 300 real validators. Four real ones, on three shared cores, denied nothing before or after in a burst from 500 to 2,500 a
second. They let in 47 and 22 on probation, and both audits were clean.

## Stalls

We expected the same after a stall, and were wrong. In that model, before the change, stalls of 4, 6, 12 and 15 s put no one's deployment on hold for doubt: refusals count a
quarter while the door is limited. Receipts flowed from the first cut on. With 5,000 served a second, all that had waited was through within 4 s.

The window shrinks on waits that a stall made long, though they say nothing of the network's limit. We left that. After 15 s, with 2,500 served a second, the network was
still four-fifths full in its worst half second. What did prolong a stall was [the API](api-under-flood.md#turned-away-by-a-stall).

## What remains

- A payer with no record whose calls are nearly all refused is doubted after 40, and on a large network then waits seconds for each.
- A deployment whose window closes between the door and the cut is free, and costs no credit. Only its payer's share bounds those.
- A sender with many keys and connections who sends only light, funded calls to programs in use is a customer, and can load the network
  as far as its fees go. Sixteen runs before a flood make a program count as in use.
- A flood that keeps opening connections shares the newcomers' rate with honest newcomers, and mostly wins it.
- A network's first flood is the worst, while its code is compiled.
- A flood at one validator from 8,192 connections costs that one 20 to 30% of a core on its loop, and 10% in collections, mostly for
  connections that time out and come back. Only a firewall avoids that.
- The dear budget does not grow on an idle network. Ten honest runs with the highest price, sent at once to four validators, got eight receipts in
  30 s, as they did before.
