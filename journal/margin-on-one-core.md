# A margin on one core

## The problem

Four validators of one core should carry 8,000 deployments a second with services, and 5,500 plain, at a p99 of 1 s. Both passed in some runs and failed in others.
Nor had full size or a hot load been measured since the store was rebuilt. Unless a row says otherwise, figures are single runs on one busy machine, and not audited.

## What makes a bad second

- **The optimising compiler is never done.** At those rates it had work for all of 130 s: about 4,100 methods, and 16 to 24 s of CPU. With plain, 18% of the samples were still in code that it had not reached.
- **Young collections** stop a validator for 70 to 200 ms every 2 s with services, and for 40 to 100 with plain. They copy about 30 MB, most of it deployments in flight.
- **Markings** came back to back, because one left the heap nearly as full as starts the next.
- **A short stall has a long tail.** Once about a second of work has queued, some users wait 5 to 10 s, for the next 5 to 8 s.
- **The heap's growth is such a stall.** Every ramp had one, on all four validators at once. Touching 400 MB of new memory takes up to 0.9 s on this virtual machine.

The rest of the profile is flat. Beside signatures and hashes, no method takes much over 1%. At 4,500 a second a plain deployment allocates 38 KB, half of it in the machine.

## What was kept

| Change | Effect |
|---|---|
| Compiled loops report to the JVM far less often, so few are optimised apart from their method | The optimiser's time, from 18.0 s to 13.4 |
| A marking leaves 40% of the heap free, and runs at a low priority | Not measured alone |
| Fewer objects in a decoded deployment; the machine's changes to purses in flat arrays, read together | A plain ledger alone, from 82 µs to 78, which is within the noise |
| The door reads a batch's balances together | Aimed at a cold disk. The worst wait after a cold start fell from 6.1 s to 3.1 and 3.4, with other changes |
| The check of the stored state hurries only under an easy load | It had taken 12% of a full core for two minutes. Its thread now takes 3 to 5% under a heavy load |
| History merges its catalogs in step with receipts, not heights | At high rates merging fell behind, and look-ups read every index |

Options were compared on the four validators of one network, each with its own, so that all met the same load and the same noise.

## What was not

| Tried | Result |
|---|---|
| Much less inlining (levels 3, sizes 50 and 500) | The optimiser from 23.7 s to 15.6, but 12 to 15% more CPU for good |
| No loops optimised apart at all | 16.5 to 13.2, but a rare long loop would stay interpreted |
| Never inlining hashes, codecs and streams | 3 to 5% off the optimiser, for a list to keep up |
| `Tier4BackEdgeThreshold` | Nothing: a trained profile overrides it |
| Less speculation on types | Worse: the JVM then drops the trained profiles |
| Other sizes of regions and cards; prefetching for allocation | Nothing |
| A heap of 1.7 GB, touched at the start | No stall in the ramp, but a p99 of 8,581 against 7,388 afterwards. And every validator would take that memory |
| Fewer optimisations of loops, in three ways | Nothing: 17.3 to 18.8 s against 17.8 |

We guessed that the vectors' warm-up came late and caused the bad seconds. It comes early.

## The rates

Four networks at once on a rented machine without AVX-512, so that every hyperthread was busy. Each ran for 90 s, not audited. The second of each pair had `InlineSmallCode=500`, which showed no steady gain and is not kept.

| p99, and µs | Before | After |
|---|---|---|
| Services, 8,000 a second | 7,701 and 1,451; 109 | **1,106** and 878; 107 |
| Plain, 5,500 a second | 26,705 and 9,112; 160 | **1,354** and **7,563**; 158 |

So the first minute is much calmer, but a deployment costs nearly the same, now with assets and itemised receipts. **There is still no margin.** Most of the slowest users' extra wait was at the door.

On the busy machine, two minutes failed every time. Plain gave 3,077 and 7,388 at 160 and 164 µs, with clean audits. Services gave 6,250 and 19,901, the second with a late generator, and their audits were cut short. The build from before was overloaded there too.

At 7,200 a second, which is 0.9 of the aim for services, the p99 was 548 ms with half on ten purses, and 574 with half on one service. Those ran for 50 s.

## Full size

One validator of one core, with no regions' delays, restarted with its files dropped from the page cache. That cache was not limited, even for 1 GiB.

| Contracts, memory | Load | Ready after | p50, p99 | Most memory |
|---|---|---|---|---|
| Services, 8 GiB | 833, 2,500, then 5,000 a second | 27 s | 80, 251 | |
| Services, 1 GiB | 833 | | p99 416 | 699 MB |
| Plain, 1 GiB, before the door's change | 833 for 80 s | 35 s | 78, **3,800** | 975 MiB |
| Plain, 1 GiB | 833 for 200 s | 23 s | 66, 569 | 952 MiB |
| Plain, 8 GiB, before the door's change | 833, 2,000, then 4,000 for 50 s | 13 s | 928, **25,356** | 3.0 GiB |
| Plain, 8 GiB | 833, 2,000, then 4,400 for 60 s | 18 s | 103, **4,470** | 3.5 GiB |
| Plain, 8 GiB | Rising for 65 s, then 4,400 for 120 s | 18 s | 895, **and 9% unserved** | 4.3 GiB |

In the first plain run of 8 GiB the check of the state ran throughout. In the second it had ended, and the waits began as a profiler was attached.
The third was simply too much. A lone validator does four times the door's work of one in four, so **0.8 of the rate is not shown**, nor ruled out.
In 1 GiB [the replay at a start can nearly fill the heap](bugs/replay-fills-a-small-heap.md).

## Audited, on a quiet machine

One run each, for 120 s, with three networks of four one-core validators side by side on 32 cores. The build had this entry's changes, and not the door's last ones. The audits were clean.

| Load | p50, p99 | µs | While warming up |
|---|---|---|---|
| Services, 8,000 | 494, 740 | 104 | Waits of 8 s, for about 10 s |
| Plain, 5,500 | 558, **1,144** | 151 | Waits of 10 s or more, for about 35 s |
| Services at full size in 8 GiB, 6,400 | 464, 810 | 124 | Up to 2 s |
| Plain at full size in 8 GiB, 4,400 | No result: two of the fill went unserved | | |
