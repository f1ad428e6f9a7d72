# Admission on real cores

## The problem

[The rule](admission.md) held in its model. On 300 validators with a core each, 25 long payouts a second had a median of 25 s with 16% unserved, and a flood took the honest p99 from 650 to 2,346 ms.
Several tests of 0.3.0 had been widened to let the new door pass.

**The rig** below is 8 validators in four regions with 2 million purses, each pinned to one core of an otherwise quiet part of a shared 32-core machine. Runs are single, of 10 to 20 s, on JVMs a minute
old whose optimising compiler fills the core. Its quiet p99 was 466 to 652 ms. Waits are in ms.

## Payouts had three causes

I was told to suspect the spare room, which shrank while cuts took over 100 ms. That was one of them, and mending it alone gained nothing.

| Beside the peak, on the rig | Payouts' p50, p99 | Turned away | Bids' p99 |
|---|---|---|---|
| New programs and payouts, before | 7,959, 11,534 | 978 | 1,176 |
| The spare room never shrinks | 16,191, 20,819, in a longer run | none | 1,039 |
| And a cut's own long runs use what its prompt ones have left | 669, 1,268 | none | 1,016 |
| The same later, with other work on the machine | 947, 2,181 | 30 | 1,599 |

1. **The spare room shrank on its own load.** A payout of 500 rows takes about 8 ms, which is twice its price and not half, as we had guessed. The profile is flat: running it is half, and 500 cold purses most of the rest.
   So payouts alone made cuts slow. The backlog already judges overload, and now does so alone. Steps cost a third, and the room is 200,000.
2. **With no one turned away they still waited 16 s, in the ledger.** A payout is 630,000 ticks, or five slices, so it was carried work. Those buckets hold 1.84 million, so 25 a second fill them once cuts are 115 ms apart.
   A larger slice would make every deadline wait longer, and larger buckets would break the quarter that carried work may take. The pool for first slices was nearly idle, and work done in a deployment's own cut is not carried.
3. **Every stake was a 2,000th of the rule's.** The average balance left a development network's purses out of its count, so no real run had ever matched the model. A backend was past its share at 800 a second, and took the
   spare room ahead of payouts. The new `spare_cost` metric showed 212,000 a second on 300 validators, where dear deployments accounted for 146,000. On four validators of a busy machine the mix had 15,315 submissions throttled before, and none after.

Four smaller changes came from reading those runs, and were not measured alone. A payout no longer counts against its payer's ordinary deployments, some of which had waited 14 s. A payer's rate is counted as it enters, since adding what was
pending put a backend past its share whenever the network was slow. A run covers eight refusals and not two, since company purses sat at that edge. And a run that the ledger delays earns its credit when it comes.

These runs also had the audit report 8 lost tokens for some payouts. A carried run's program has a deposit, which a busy cut refunds in a later receipt. The audit now waits for it: on one record it found 17 before, and none after, with nothing left unchecked.

## What a flood cost

Not its 33 requests a second at a door, which add 3 to 5% of a core. The waits by second on 300 validators showed lumps: one of 3 s at the start, and one about every 9 s. By the count of what was admitted, they were large programs and long runs,
which all 300 then ran, partly in code that the first such program deoptimises. They got in as a connection's first requests, and whenever the room for failing connections reopened. Nothing looked at a connection again after its pause.

The model of 300 doors, under the usual flood from 8 connections each, with one change taken out at a time. Thousands of cost, over three seeds:

| | In the first two seconds | In each later one |
|---|---|---|
| **All changes** | 110 to 129 | 4 to 16 |
| No second look at the connection after the pause | 325 to 387 | 3 to 4 |
| One pass proves a connection, and not eight | 336 to 388 | 5 to 22 |
| No ration for a failing connection's small deployments | 273 to 289 | 128 |
| The dearest pause no longer than their cost asks | 135 to 149 | 1 to 19 |
| Flooded from three failures a second, and not from its part of 100 | 126 to 141 | 2 to 5 |

The last is for 1,000 doors, and spares small networks: a developer's few bad requests flood nothing. Under a flood of large programs that are all valid, at 16 doors, the longer pause for the dearest takes the freight's p99 in
the first 4 s from 922 to 1,154 ms down to 483 to 527. Doubling pauses in a crowd does that from 517 to 719.

On 300 real validators at `10908b19`, with a quiet p99 of 516, the flood's first 2 s had a median of 700, where it had been 2,100. The p99 was 955. Spikes remained, and 24,000 a second of spare room was taken, which is what comes last. I take those for single long runs from fresh connections, so nothing over 20,000 may now come last. That is not yet measured.

### What failed

- **Pauses that go by the room that is left** piled up while it was gone, and entered together. Now a pause ends in `throttled` if the room was swamped meanwhile.
- **A crowd for each rank** would keep a flood from lengthening honest pauses, but doubled the first seconds' wait. Only the doubling goes by rank.
- **Dearer bytes for large programs** restored the old bound of 0.5 MB a second. Charged to the check as well, they used up its budget, and honest payments waited 650 ms behind them.
- **Growth of a tenth a second** gave a valid flood 340,000. Not growing while swamped starved honest payouts, whose retries swamp it too. It is 3%.
- **Shrinking the room when far more is turned away than let in** was not built. Honest retries look the same, and would keep it shrunk.

A flood of large programs from one key passes its test by little: seven of eight seeds are within 1.2 times, and the worst is 1.39.

## Past the limit

`BacklogTest` at 300 doors had been dropped. Put back, it failed: the admitted waited 6.4 s. Each time that room came free, every door let its crowd of retries in before it heard of the others. A door now counts what the others have probably taken, and
the longest wait is under 2.2 s.

The time to recover is then the backlog over the spare rate. Shedding it was built, as "Pay for retries with prompt receipts only", and taken out again. On the rig, with 10 s of 4,600 a second:

| Retries | The median is within 1.4 times the usual after | The p99 is as usual after | Unserved |
|---|---|---|---|
| **Any receipt pays for two** | 8 s | 9 s | none |
| Only a prompt one does | 2 s, and stays near 1.2 times | not in 20 s | 1,326 of 65,159 |

Calls to an auction whose opening is still being retried wait with it, so a slow drain spoils the p99 for half a minute. The median alone would meet the target, and users would be worse off. On 300 validators, 10 s of 5,000 a second, which is about three
times their limit, cleared in 6 to 7 s.

## Bounds of 0.3.0 that the rule contradicts

The others hold again, in `WideFloodTest`, `WideBacklogTest` and the simulator's `FloodTest`.

| A second | 0.3.0 | Now | Why |
|---|---|---|---|
| Refused payments | 350 | 600 | Honest company purses have 420 refused |
| One payer's payments | 700 to 1,200 | 1,200 to 1,800 | There is room for them |
| Valid long runs and their wakers | 100,000 for both | 154,000 for the dear ones | Honest new programs and payouts ask 123,000 at those prices, and wakers are ordinary and paid for |
| A flood that reconnects | 70,000 | 70,000 for its large ones | Its small valid ones are like any newcomer's |
| Light deployments beside long runs on one connection | 350 | No bound, unless it also sends junk | One client may send both for different users |

## What remains

- New programs and payouts take about a third of a core, so on full cores everyone's p99 is 2.4 to 3.2 times the quiet one. On 300 validators none went unserved, and the p99 of 3.4 s was mostly their first 18 s, in code that no training had compiled.
- A valid flood of large programs and long runs gave the rig a p99 of 3,693, and 1,000 to 1,600 from its fifth second. Its wakers are ordinary load, and its programs are the first of their kinds that the interpreter sees.
- Company purses gave 1.31 times on 300 validators with no one turned away. They double the traffic, so the rest is the cost of a deployment.
