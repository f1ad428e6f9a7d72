# One rule for admission

It replaces the reputation system of [door.md](door.md). The rule itself is in [the manual](../network/validator/README.md#shares).

## The problem

On 300 validators, company purses that paid their own fuel took the p99 to 42 s with no fault present: the door took their refusals for abuse. It also
rationed busy payers, new programs and long payouts at loads that the network carries with ease. Its four scores belonged to a connection, which costs nothing to replace.
And copies sent to ten doors counted as a lane's waste, so a client could have an honest lane held back. Only an invalid entry does that now.

## Three designs at 300 doors

The model (`Doors` and `Traffic` in the validator's tests) has 300 real gates, journeys of 40 to 250 ms, and one queue that serves a cost of 1,000,000 a second.
The quiet p99 is 449 ms. Each flood lasts 10 s, and offers 10,000 a second (3,000 of the bloated, which is the valid part of a mixed flood). One seed.
A cell has the freight's p99 in ms, and the thousands of cost that the flood got in during its first second and in each later one.

| Flood | Each door goes by its own waits | All lanes counted, one room | **That, and spare room** |
|---|---|---|---|
| Bloated, 1,000 keys | unserved; 40,376, 0 | 6,180; 6,584, 1,028 | 758; 818, 198 |
| Refused, 1,000 keys | 1,344; 1,250, 509 | 1,384; 1,031, 859 | 794; 1,031, 231 |
| Refused, one key with 1,000 balances | 1,343; 1,250, 515 | 1,338; 1,032, 868 | 784; 1,032, 229 |
| One balance passed among keys | 1,514; 1,250, 945 | 1,679; 1,181, 858 | 504; 568, 446 |
| Paid, one key | 1,342; 1,250, 664 | 1,337; 1,001, 869 | 510; 393, 253 |
| Paid, 1,000 keys | 4,241; 1,250, 1,250 | 1,743; 1,056, 857 | 1,743; 1,056, 857 |
| No flood, every honest shape: p99 of freight, new programs, payouts | 449, 449, 441 | 449, 449, 441 | 449, 847, 881 |
| The same with the bloated flood, and the companies' p99 | all unserved | 6,125, 6,129, 11,531; 11,525 | 797, 1,220, 10,291; 11,357 |

The first is `efd054c`, after Sui's overload monitor. It is the simplest, and it lets in 40 s of work before any door's own wait has grown. The second is the kept
design without its spare room and pause. It shows that a rule which only reacts to delay must let a flood cause that delay. The price of the third is the pause:
among 300 doors, dear deployments wait up to twice as long.

## The rank

Reasoned through, and not built:

| Option | Why not |
|---|---|
| Load over balance | A flood's 1,000 keys hold 1,000 times what the busiest honest user does, so he is shed first. A company purse is nearly empty |
| Weight by tokens burnt | A long run burns 8 tokens for each unit of cost and a payment 0.02, so the worst flood would weigh the most |
| Weight by past use | A lasting flood earns it, and on a new network no one has any |
| One bucket, with a cut-off that falls as it fills | Overshoot by the worst rank then shuts out the best. Each rank counts only those ahead of it |

So a run makes up for an ordinary cost, and what it leaves over covers refusals. The hundredth that always counts orders busy payers behind quiet ones.

## Wrong guesses

- **A door needs the balances only of those who come to it.** Then only one door knew that a dust key was past its share, and none counted it against spare room:
  20,000 such keys got 866,000 a second. With balances read after each cut they get about 260,000.
- **Recent income can fade with the same memory as load.** Half a second frees 2.5% of 1,000 balances. It now weighs nothing for 20 s.
- **The pause can go by how many pause already.** At 16 doors none did, so each took the whole burst. It goes by the door's recent dear cost.
- **Spare room can grow while waits are as usual.** The usual wait was learnt during the flood, whose p99 then rose from 572 to 670 ms in 15 s. With a fixed 5 ms for
  checking and running a cut it fell from 638 to about 510, but in the mix the room never grew, and long payouts waited 16 s. It is 15 ms.
- **Closing a door while its oldest entry is late bounds the wait.** It opens and shuts, and the model's slow network waited 16 s. Slow waits shrink the least room instead.

## On real validators

Four validators in four regions with 2 million purses (`tools/measure shapes 4`, `floods 4`), on 11 cores of a 32-core machine that ran two other such networks. Single runs of
10 to 20 s, with clean audits. The quiet p99 was 469 to 476 ms for both.

| Beside the peak: p99 in ms | 0.3.0 | `efaa689` |
|---|---|---|
| Companies | | 575 |
| Backend | | 465 |
| New programs and payouts | | 507 (505 and 632 for those kinds) |
| The mix | 390 unserved. Companies 11,477, payouts 4,661 | 549, none unserved. On cold validators 9,393, none unserved |
| The usual flood, of which about 1,000 a second got sent | 627, and about 475 from its third second | 680. At `a9c0b6e`, on a busier host: 785, and about 510 from its 15th |
| The same from one key at one validator | 474 | 519 |
| Small ones from one key, 3,400 to 8,100 a second sent: refused, passed balance, copies, paid | | 678, 677, 494, 485 |

The usual flood cost more than it had, since it got the spare room that honest programs and payouts need: see the next section. The refused floods take the network to about 2,000 a second, where
a small committee starts and stops sharing out signatures. In the simulator that holds a cut up for 200 ms, and it may be the cause here.

## On 300 real validators

We had hoped to keep nothing for a connection. Under 10,000 hostile a second, on slow machines whose quiet p50 and p99 were 470 and 740 ms:

| | Honest p50, p99 in ms | Long-run kind and large ones admitted each second |
|---|---|---|
| 0.3.0 | 602, 1,149 | |
| Payers alone (`f1a39f0`) | 2,200, 10,000 | 460 and 180 |
| With the next three changes (`698f81e`) | 815, 1,984. From the eighth second 750, 1,150 | 43 and 22 |

- **The calls that wake long runs are ordinary, paid, and spread over 1,000 keys.** No rank tells them from honest ones, and they nearly doubled the traffic. Only their connections, which also
  carry junk, do. So a connection whose checks mostly fail comes last. One number is kept for it, and it can only cost a sender its place.
- **The spare room had a floor** that stayed while cuts took 200 ms. It now falls with them.
- **Steps were priced at an eighth,** and are now a quarter, with woken ones charged afterwards. A half was tried in the model: payouts among 300 doors then paused past twice the quiet wait.

What still got in was, we think, each reconnection's first request. So during a flood a large first deployment comes last too (`1ba4c8e`). The tables above are from before these changes. On four validators at `698f81e`
the usual flood's p99 was 1,146 ms in its first second, and 470 to 512 from its fourth.

## Overload

Four validators on half a core each got 10 s of 6,000 or 10,000 a second. Three things keep the waits long afterwards:

1. **Retries.** Each deployment that was turned away came back every second for 30 s: 150,000 submissions at a validator that admitted 20,000.
2. **Calls to auctions that were shed.** A burst leaves the workload a minute's worth of late bids. Those whose auction never opened wait 30 s in the ledger, and were all that was still slow 36 s
   after the burst on a busy machine.
3. **Their second and third proposals.** Once the room to wait was full, each was shipped three times only to be dropped: up to half of all entries.

The door now keeps such calls out while many wait, and the Java client pays for retries with receipts. The first budget (`41ffffa`) sent the newest first and paid little for slow receipts.
Doomed calls then took all of it, and the network idled: 119,181 of 141,650 went unserved, against 48,322 with 0.3.0. Now those turned away least go first.

**Recovery is still slow.** At `a9c0b6e`, after 10 s of 4,000 a second against a limit near 1,200, receipts kept coming at about the limit, and 18,019 of 81,650 were shed. The median was 4 s
after 16 s and still 1.3 to 2.6 s after 40 s. The peak itself is 70% of that limit, so retries have little room to drain in. The run at 10,000 a second did not end in its time limit, and has no figures.
With more to spare it does end: at `698f81e`, from 400 a second to 2,400 for 10 s against a limit near 1,800, all were served, and the usual median was back 12 s after the burst. Serving the backlog and giving newcomers their usual wait pull against each other. The next thing to try is to admit retries only to spare room.

## What remained

[The next entry](admission-on-real-cores.md) mends the first of these, and changes several constants above.

- **The whole mix on validators whose cuts take over 15 ms is throttled.** On a busy machine all were served, but the p99 was 12.9 s for long payouts and 8.9 s for company spends, from the payroll's burst on.
  New programs and payouts alone take four fifths of the usual spare room, and by arithmetic the backend passes its share once waits near 1 s. A larger usual rate (190,000) or more weight for runs (1.5 or 2) should
  mend it, but each let a bloated flood from one key take the model's freight past 1.2 times its wait. That flood overshoots whenever the room reopens, and the test passes narrowly as it is. A longer pause for bad ranks did not help.
- Paid, ordinary floods from many funded keys are load. Each dust key gets one deployment on the weight of 1/64.
- The API still keeps a connection's credit. It decides only whose socket is read during a flood, where no payer is known yet, and without it an honest client's one wasted request waits behind the flood's.
- A lying lane's valid waste is bounded only by its turn in a cut, since a rule with no fixed rate gives no proof that a door broke it.
