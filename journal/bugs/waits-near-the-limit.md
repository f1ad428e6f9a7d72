# Near or past its limit the network turns honest deployments away, and recovers slowly

- Ids: N27, N38, N39, K34
- Status: open
- Found by: a model developer, on real validators
- Test: [`OverloadTest.soTheyAreThreeSecondsAfterAShortOverload`](../../network/validator/src/test/java/tollgate/validator/door/OverloadTest.java) is expected to fail, and [`CommitteeTest.waitsAreAsUsualFiveSecondsAfterABurst`](../../network/validator/src/test/java/tollgate/validator/door/CommitteeTest.java) passes. Both are for N38
- Exposed: networks that run near their capacity, or start cold on a large ledger
- Meanwhile: raise the load gradually, keep capacity to spare, and send again what was turned away

| Case | Seen | Cause |
|---|---|---|
| The peak, on 20 million purses and a million auctions (N27) | A p99 of 11 to 29 s for the first five minutes, and up to 1,012 deployments unserved | Not confirmed |
| A burst past the limit (N38) | Waits take 8 s or more to recover, and calls to auctions that were shed wait 30 s | Retries, and calls that are bound to fail |
| [300 validators](../300-validators.md) at 7,500 a second or more, in their first minutes | Up to six leaders lost in 17 s, and thousands unserved | Objections end terms, and the next leaders are late. Two causes are mended, below |
| The whole mix, or a ledger that is filling (N39) | About 2,000 unserved in a run, before the later changes to admission | Not confirmed |

**N27 was tried again, and did not show.** Four validators on 8 cores of a busy machine got 20 million purses and a million open auctions and escrows, and then the peak with half its bids on old auctions. In the first 90 s the worst second's p99 was 446 ms, and none went unserved.
So the size alone is not the cause. The runs that showed it had hundreds of validators on about a core each, and slower disks, so it stays open.
Filling at 1,800 a second left none unserved (N39), though some waited 17 s in one spell when the machine was overloaded.

**N38** is mended in the model of the doors, whose clients now mark their retries: 5 s after a burst of twice the capacity the p99 is 0.5 s, where it was 8.3, and the test passes.
A door also remembers what it has shed, so [`OverloadTest`](../../network/validator/src/test/java/tollgate/validator/door/OverloadTest.java) passes for a sender that marks none. On a large committee such a sender still finds new doors.
On four real validators, 3 s after 40 s of 40,000 a second, waits were 386 ms at the median and 501 at the p99, against a usual 363 and 456. That is one run. See [surges](../surges.md).

**What is left of it.** Retries may fill the network after a short overload, so that a burst is served whole. In the model, 3 s after five times the limit, the next 5 s should have a p99 under 540 ms.
After 5 s of it they have 546, and after 10 s, which is the test, 599. After 20 and 60 s they have 491 and 496. N27 and N39 have no test, since they have no known cause and did not show again.

**Tried in 0.7.0, and not kept:** telling an overload from a burst by how much was shed for each that was served, and not by how long. In the model, over three seeds:

| An overload is | The test's p99 | Retries beside 10 s of 2.3 times the limit |
|---|---|---|
| 24 s of work shed, counting at most 4 for each served | 562 to 640 | All served |
| 30 s, and 8 | 491 to 492 | Some expire, in every seed |
| 40 s, and 10 or 20 | 491 to 492 | Some expire, in one seed |

So each setting that passed the test left honest retries unserved while there was room, to spare others about 100 ms for a few seconds.

**Lost leaders are mended in the simulator.** Sixteen validators with modelled cores carry about 4,500 a second. Offered 5,500 or 7,000 for 16 s, with cuts for one core or four, they lost an honest leader to an objection in 8 runs of 12.
Each objector's oldest block was by then in a cut that was not yet final. There were two causes:

| Cause | Fix |
|---|---|
| Ordering was the limit, so cuts were full while under 1 MiB waited to be run. Voters took that for room | Room also counts as short while half of the last eight cuts were full |
| A busy bundler delivered a block over 150 ms after the next. The leader passed it over, and its payload queued twice | That wait stretches with the pace |

Now none of the 12 loses a term (`ObjectionsTest.noOneEndsAnHonestTermWhenAllCoresAreFull`). Looking only at the last cut mended nothing, since small cuts come between full ones. Whether these were the causes on 300 real validators is not known.
The cost: on strained cores a lost block holds up its lane for up to 600 ms, and while cuts are full it is sent again later.
