# Wakes and compilers on one core

## The problem

At the peak a validator of four used about 0.47 of a core, against a target of 0.28. At higher rates the first minutes failed, with the compilers as the largest stage.

**Method.** `tools/stages`, with each thread's CPU and context switches read from `/proc`. To compare options, the four validators of one network got different ones. They run the same cuts,
but their clients differ, which alone moves a validator by up to 50 ms a second. The host's load average was 25 to 280. Runs are single and unaudited unless a row says otherwise, so take 5% as noise.

## Wakes

At the peak the threads slept 1,700 times a second, and were preempted 650 times. The kernel took 77 ms of each second, and half of that was for sleeping and waking.
A batch at the door changes threads seven times, and there were 138 a second, of one or two deployments each. These then waited for a block, which comes every 20 ms.

**Chosen.** A few submissions wait until 2 ms before the lane's next block, and 20 ms at most. The wait moves from the lane to the door, so only the word of admission comes later.

| The same validator in two runs, with 4 ms between batches and with the change | Before | After |
|---|---|---|
| Sleeps a second: the door's thread; execution; the API; the loop | 139; 153; 289; 730 | 61; 79; 209; 687 |
| The loop preempted | 316 | 195 |
| The door's thread, ms a second | 20.7 | 13.3 |
| All but the compilers, ms a second | 343 | 323 |
| The network's p50; p99 | 371; 443 | 373; 457 |

The first column also had lower thresholds for the compiler, and in the second run one validator kept the old pace.

| Tried, and not kept | Result |
|---|---|
| The API on the loop's thread | 220 ms a second, against 214 for a neighbour's two threads. A flood of requests would also hold up votes |
| `SCHED_BATCH`, so that a wake preempts nobody | A third of the preemptions, and no CPU saved that could be seen |

I had expected both to pay. What a wake costs seems to be mostly the cold caches after it, and those two leave the sleeps as they are. Links already write once a turn.

## What the compilers do for so long

No method stands out. In two minutes at 8,000 a second the optimising compiler made 3,308 compilations of 2,794 methods: 4.2 MB of code, the largest 21 KB. Both compilers take about 20 s of CPU in all.
Second versions were 22% of those bytes, and loops compiled apart from their methods 11%. So no method was reshaped, and none got a directive. There were three causes.

**A full core starved the compiler.** At nice 10 it got 6% of a full core, at which its 20 s of work take five minutes. Meanwhile slow code kept the core full. At 5,500 plain deployments a second, between seconds 50 and 80:

| Two validators of one network, both without a cache | Optimiser, ms a second | Execution | All compiling so far, s | Core |
|---|---|---|---|---|
| Nice 10 | 56 | 502 | 11 | Full throughout |
| Nice 4 | 151 | 389 | 21 | 0.96 |

In another run two of four were caught so, with a cache and other options. It now runs at nice 5. That costs a start straight into load, as the last table shows.

**Code that runs once a cut gathered a profile for four minutes,** since the JVM wants 5,000 calls, and that is its slowest compiled form. Now what was lukewarm in training waits without a profile, and a profile takes 1,500 calls.

**The training was thin:** about 140 cuts, no services and no fault. It now has services, a heavier load, and two validators cut off in turn, and it runs with lower thresholds, since only what is optimised keeps its profile.
When a validator was cut off for 5 s and came back, two peers with a training of this kind threw away 9 optimised methods each, and one with the old training 30. That was not a change of leader, which was not measured.

| All CPU in ms a second, seconds 40 to 100 at the peak; two runs, with the places changed | | |
|---|---|---|
| Neither | 437 | 477 |
| The thresholds | 430 | 453 |
| A longer training than the one kept | 388 | 448 |
| Both | 406 | 407 |

| Not kept | Result |
|---|---|
| Lower thresholds alone | 3 s more of compiling, and at the peak about as much saved elsewhere |
| Fewer loop optimisations, and no speculation on types | 1 to 2 s less of compiling, but the first half minute was a fifth dearer |
| More inlining, at 5,500 | That validator's core stayed full, at nice 10 |

## Together

The compiler's three changes, against their parent, which has the door's. One run each after 60 s of warm-up, and only those of the new build audited, all clean. Each cell has µs a deployment; p50, p99; and the host's load average.

| | Before | After |
|---|---|---|
| 833 plain, on shared cores | 532; 376, 445; 36 | 493; 374, 455; 113 |
| 833 plain, 2 million purses, 90 s | | 504; 370, 458; 24 |
| 5,500 plain | 159; 492, 746; 47 | 150; 544, 954; 199 |
| 8,000 with services | 103; 500, 727; 23 | 105; 543, 808; 99 |

So the peak takes 0.41 to 0.42 of a core. **At the high rates these runs show no gain,** and the host differed too much for them to show a small loss. The case for nice 5 rests on the starved validators above.

From cold, with no ramp: p50 and p99 of the first 14 s, one run each.

| | 833 a second | 2,500 |
|---|---|---|
| Before | 460, 1,801 | 646, 5,643 |
| The training and the thresholds | 408, 1,369 | 532, 4,194 |
| **And nice 5** | 435, 1,468 | 609, 5,733 |

Training takes longer: 92 s against 81 on the busy machine, and 151 against 89 when its load average was 280. On two shared cores it took 152 s. Returns were not timed again.

## What is left

**The peak's target is missed.** Between seconds 45 and 75, before these changes, a second held 75 ms of BLS, 77 of the kernel, 72 of running cuts and 112 of compiling. The rest is flat, and runs on cold caches:
a deployment's contract takes as long at the peak as at 5,500 a second, but its request takes five times as long. Fewer cuts would save the most, and the wait has no room for that.

At 8,000 with services the largest stages after the compilers are contracts, signatures and the tree, at 11 µs each of 116, and each is flat. The plainest waste is 2%: a client that asks a second validator for a receipt of the last seconds is answered from history's indexes, though its height is known.
