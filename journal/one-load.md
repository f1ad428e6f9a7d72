# One estimate of load, and retries that go last

## The problem

Four controllers read one signal, how long final cuts wait to run, at thresholds of 15, 25, 100 and 1,200 ms. A threshold goes stale as cuts grow: a large one takes over 15 ms even on a core with time to spare.
And an overload outlived its cause. On four validators of one core, 20 s after a burst of 20,000 a second, the median was still over 1 s, because retries kept the room full.

## The load

`Load` measures three things: the cost certified in the last 1.2 s, the least mean wait from block to certificate, and the share of the time with a final cut to run. The backlog's room, the spare room's growth, backfill's hurry,
the pace of cuts and the room for retries all read it. A share needs no threshold in milliseconds, and holds for any size of cut.

## Retries

| How a door knows one | Verdict |
|---|---|
| It remembers whom it refused | Not built. Among 300 doors a retry meets a new one |
| By the age of its window | Not built. It would put last whatever is signed ahead, or by several |
| **The client says so, for a batch** | Chosen. A liar gains only what it had, and the batch can be refused undecoded |

In the model of 16 doors, with eight seeds, and six for the second column. The bounds are 540 ms and 10 s, and the tests use one seed.

| Retries enter while what is under way is less than | p99 5 s after a burst, ms | Longest wait of a fivefold burst, s | |
|---|---|---|---|
| The whole room, as before | 8,300 | | |
| The usual wait and 40 ms | Passed | 15, one seed | We had counted unheard blocks twice |
| The same with a journey added, once a queue is seen | 545 to 547 | 9.5 to 9.9 | |
| The same with no margin (`39bc817e`) | 497 to 499 | 9.7 to 10.4 | Real waits rise with the load, so by reasoning it would ration for ever |
| The usual wait, and up to half more while idle | 497 to 499 | 9.5 to 10.1 | A fast network took 4.07 s to fill from rest, past its bound |
| **The usual wait, and up to the whole room by the square of the idle share** | 497 to 499 | 9.6 to 9.9 | It keeps no state |

**On real validators,** four of one core with the regions' delays. Each is one run, not audited, with the generator on two cores. It could not offer five times the limit.

| Burst, and the rate after it | Receipts a second in it | The median afterwards |
|---|---|---|
| Plain, 20,000 for 25 s, then 2,000. No marks | 5,600, and 6,500 from its tenth second | Over 0.9 s for 19 s |
| Services, 30,000 for 30 s, then 3,000. Marked after two refusals. The generator was 4.5 s late | 8,000 | Over 1 s for 15 s |
| Services, 22,000 for 20 s, then 3,000. Also marked once a second old. It was 1.3 s late | 7,500 | 1.07 s after 3 s, and 0.63 after 6. Usual is 0.41 |

**We guessed wrongly** that a second refusal comes soon. The client's budget held deployments for tens of seconds after their first, and then sent them as new.
The aim of 3 s is missed. So is the p99: bids on auctions that were shed are never served. Receipts also dip to 3,000 or 4,000 in some seconds of a burst, for a cause that we did not find. [A later entry](overload-and-callers.md) takes this up.

**Refusing cost too much on paper.** The API booked 100 µs of waste for each deployment of a large batch that a full door turned away, against a budget of 2% of a core: 200 a second. Small ones now pay for their bytes, as reads.

## A greedy payer's lump must fit

Spare room that may grow on a busier validator failed the test of bloated programs from one key, which had always passed narrowly: 5 of 12 seeds were over 540 ms, up to 579. Each time that room came free, the largest programs overshot it.
A payer that has had several bursts now gets a lump in only if it fits. All 12 then gave 449 to 501.

## Floods on real validators

10,000 hostile a second were offered beside the peak, and about 1,100 got sent. Single runs, not audited.

| | The worst second's p99 | Under 650 ms from |
|---|---|---|
| A minute-old network's first flood, with a generator that starts with it | 915 | the fourth second |
| Its second | 632 | the first |
| Another's first flood, a little younger, into traffic that was flowing | 1,528 | the fifth |

So 800 ms is missed for a first flood. The compilers took a quarter of the first run's CPU time, and the door's checks 4%. We suspect code that a flood runs for the first time, and did not profile those seconds alone.

## What was not merged

- **The two scores of a connection.** The API's decides whose socket is read, before there is a deployment, and the door's is tested in the simulator, which has no API. One score means rewriting both sets of flood tests.
- **The spare room as a window in the backlog.** 100,000 under way is about 200,000 a second, but a window repays no overshoot, and shrinks on its own load, which [starved payouts](admission-on-real-cores.md) before. Not built.
- **Prices.** `Cost`'s weights, the spare room's floor, and the budgets for checks and for the API are still fixed. The flood tests pin them.

So the door has more code than before, and about as many constants.
