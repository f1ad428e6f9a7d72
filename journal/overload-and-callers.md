# An overload sheds last what others will call

## The problem

After [one estimate of load](one-load.md), four validators of one core carried 7,500 to 8,000 of a burst, with dips, and the p99 never came back.
We read each validator's counters each second, and profiled one by spans of seconds. All runs are on one machine, with the regions' delays, new seeds and clean audits. Each is a single run.

## The causes

| Seen, with 22,000 a second of services | Cause |
|---|---|
| 2,000 to 8,000 calls a second refused as `crowded`, for 30 s after the burst | Auctions were shed like any payment, and their bids were not. Those filled the ledger's 4,096 waiting places |
| The merge and its rationing of imports took 13% of the core, against 6% for running | Every cut judges all that wait again |
| Up to 6,000 a second refused as `queue_full` after the burst | Probably checks that came to nothing, which used up their budget: stranded calls, and retries that were refused after their signatures had been checked |
| About 5,500 a second for a burst's first ten seconds | Probably the young process. The compiler took a tenth of the core and the collector as much, while the heap grew from 0.5 to 1.7 GB. A warmer run had no such start |
| Single seconds of 4,000 among seconds of 9,000 | The cores stay full. Doors open and shut together, and cuts come five to ten a second, so a second's count is uneven |

## What was tried

The rate is 3,000 after each burst, when the usual wait is 400 / 500 ms. The rows have other people's changes between them too.

| Change, each on top of the last | Burst | Receipts a second, late in it | The p99 is finite again | p50 / p99 from then on |
|---|---|---|---|---|
| None | 22,000 for 25 s | 8,000 | Not in 25 s | 500 to 650 / for ever |
| **What publishes has twice the room** | The same, but the generator was 5.6 s late | 9,000 to 11,000 | About 2 s after the generator had caught up, but for two later seconds | 500 to 620 / 700 to 1,300 |
| **Retries count from their screening** | 18,000 for 30 s | 9,000 over all of it | After 7 s | 450 to 600 / 600 to 900 |
| **The Java client lets what publishes try a few doors first, and an admitted check pays for a wasted one** | 40,000 for 60 s | 8,400 over all of it, and 5,900 to 11,500 by the second | After 2 s | 510 to 680 / 710 to 1,130 |

The third row had no `queue_full`. Its stranded bids came after one validator had lagged for nine seconds: the auctions that it refused waited in the client's backlog. Hence the fourth.
The rule for wasted checks answers a collapse at 30,000 a second on six cores, whose cause was only suspected. That run was not repeated.

The last row is five times 8,000, which we took for the limit and did not search for. The generator had eight cores and kept time. Two thirds of all that was sent went unserved, and no call was refused as `crowded`.
Receipts include certified refusals and aborts, which the audit counted as a quarter of all. **So the rate holds, but the usual wait in 3 s is missed:** in the 20 s that followed it did not come back.
`queue_full` was back in that burst, at up to 8,700 a second: a door that opens lets more through its screening than the room will hold. Counting all that is being checked, and not only retries, is the next thing to try.

**What it costs.** A paid flood that publishes can double the queue. In the model quiet payers then waited 3.5 s at the p99, and all were served.

| Option | Verdict |
|---|---|
| A waiting call moves its auction forward | Not built. The door does not hold the auction: a client does, among a million others |
| The best rank for what publishes | Not built. By arithmetic, a hundred keys could then shut out every payer |
| Retries only while the load is easy (`0dbb85ba`) | **Lost** in the model: a fivefold burst was not served within its 10 s, and waits were not back after 5 s. Not run on real validators |

**Why waits are still not as usual.** Retries fill the network to about 8,000 a second until their windows close, and a core that full is 120 ms slower at the median. Keeping it idle would let more of the backlog expire.

## Senders who do not mark retries

In the model of four doors, a burst of twice the limit for 10 s from such a sender keeps waits up for 16 s more. Those who mark are all served, but wait 14 s at the median where it waits 3.5.
So it can prolong an overload, for as long as it would by sending new deployments. `OverloadTest` has both, the first as an expected failure.
By reasoning, marked copies that are kept in a door's checks can also hold up others' retries there, most on a large committee. That was not tested.

## A first flood

10,000 hostile a second were offered beside the peak. The API stops reading connections that waste its time, so most were never sent.

| The network | Sent a second | The worst second's p99 |
|---|---|---|
| 50 s of load old, one validator profiled | 1,150 | 1,109 |
| The same with `AOTCompileEagerly` | 1,280 | 812 |
| 65 s of load old, with no profiler | 1,090 | 1,158, then 1,027, then under 700 |
| The same at `d777ef0d`, which trains for longer and has other compiler settings | 1,310 | **656** |

In the first row's worst 2.5 s, execution took 26% of the core where it had taken 11, in parts of the machine that only long runs use. The quick compiler took 10%, the collector 9%, and the API 5% more than before. The door's checks took 4%.
A door knows that it is flooded after 25 failures, which took most of a second, and what is valid and dear has the spare room until then. The door was not changed for this.
**Only the last run meets 800 ms, and it was not repeated.** Its flood lasted 8 s. Its very first second of load had a p99 of 2,174, against 1,129 and 1,176 in the first and third rows.

## One fair queue

The API's `Turns` and the door's `FairQueue` are now one class, with the API's clock. The door's made a cheap item wait for a whole crowd of dear ones once the first of them had been served.
The two scores of a connection are still two, for [the same reason](one-load.md#what-was-not-merged).
