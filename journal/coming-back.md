# Coming back: fewer bytes, and sooner compiled

## The problem

With [leaps](leaps.md), a validator of one core that was away for 30 s at 6,400 a second served after 43 s, against a target of 30. On 300 real validators the median was 35 s, against 20.

**Method.** Each thread's CPU from `schedstat`, and the metrics, once a second. The machine was shared, at a load average of 50 to 150, and one build took 28 s in one run and 43 in another.
So builds were compared side by side: seven validators of one core at 5,000 to 5,400 a second, of which two in one region are killed and started together, each with its own build or options, and swap places for the next try. Those loads were not audited.

| Seconds | What a return of 43 s did |
|---|---|
| 0 to 6 | Started the JVM, and opened its ledger. The compilers took half of that time |
| 6 to 11 | Ran old cuts that a leap would pass over, waited to be 1.5 s late, and fetched the first leap |
| 11 to 18 | Made eight leaps, of 105 MB in all |
| 18 to 40 | Ran cuts too slowly, and leapt six times more. The optimising compiler always had a queue, and a quarter of the core |
| 40 to 43 | Kept up, and waited 2 s to be sure |

Of the 43 s, the optimising compiler took 11.0, running and leaping 8.9, the loop 6.1, checks 5.0, the quick compiler 3.2 and the collector 2.8. Outside the compilers the profile is flat.

**On real machines the limit was another.** Of 96 validators of two cores at 10,000 a second, 31 came back. Most were half idle, and waited for bytes: up to 200 MB of leaps each, at 8 to 10 MB a second from other regions. Those that fell back on a snapshot got the same state in 38 MB.

## What changed

| Change | What it gains by itself |
|---|---|
| **A server merges across its log's runs.** It had only joined them, and most changes are replaced within seconds | 30 s away at 6,400 a second: 45 MB in three leaps, where it was 105 in eight. A merge of 96 MB takes the server about 0.3 s of CPU |
| **The first two leaps are fetched while the ledger opens,** if they pass over 1,000 receipts. No old cut is run first | With the row above, at the present after 10 s, where that was 14 to 19 in other runs. On real machines the first leap landed about 3 s after the ledger opened, where it had been about 7. The two were not timed apart |
| **Three threads of the optimising compiler,** at nice 10 once it serves | 31 s against 33, 28 against 30, 41 against 53, 23 against 29, and wiped 29 against 31. It ran 37,000 to 75,000 deployments before it served, against 67,000 to 104,000. Opening the ledger takes 2 to 3 s longer |
| The trial of 2 s counts from the last leap, and not from when it got close | 2 s, by construction. One that loses ground fails it as before |
| Methods report to the JVM after 16,384 calls, in place of 1,024. This was for a deployment's cost | With three threads: 23 s against 26, 27 against 32, and 27 against 30. With one thread, 8,192 had given 39 against 34, and 48 against 56 |

With one compiler thread the first two changes alone **lost**: 30 s against 22. The vectors' code had been compiled in the slack of the long leaps. Now it queued behind all else, and signatures were checked one by one until second 27.

## What went wrong

- **The first merge used a hash map,** and took a full server 2.5 s by the clock. Its fetcher gave it up after 2 s, four times in a row. The merge now sorts numbers, and a long way gets up to 3.5 s. With 5 s, two silent servers used up the 10 s after which a snapshot is fetched.
- **On real machines that build gained nothing:** the median stayed at 34 s. By the sizes, 96 MB merged to more than a leap may hold, so servers threw that away and merged 32 MB. By reading, each then owed seconds of its time budget, and its next fetcher waited in vain.
  A server now merges one subtree to judge the size, tries shorter ways in steps, and may spend 2 s at once.
- **An honest server could lose its turn,** when it was asked for a second stretch and a liar had the first. A test met that once other timings had moved.

## Tried, and not kept

Seconds until it served, against the build beside it.

| Idea | Result |
|---|---|
| While cold and losing ground, leap only when 5 s behind (`5f5521db`) | 36 against 38, 47 against 42, 29 against 32, 30 against 30. It halves the leaps, and runs more cuts in slow code |
| Lower the one compiler thread after 20,000 deployments | Not back in 60 s, against 42: the vectors were never compiled |
| Six compiler threads | 33 against 37, but its door closed again until 43 |
| Compile the vectors' code in the foreground | 24 against 26, once. A later recompilation would stop the checks |
| No trained profiles; a shorter wait for lukewarm code | 39 against 36; 34 against 35 |
| Eager compiling | 55 s, alone. The quick compiler took 11.6 |
| A first heap of 1.4 GB | 28 against 32, once. Every validator would take that memory |
| Choose a snapshot at once when the gap is long | Not built. It took 6 s to fetch and open, and left 8 s to leap. Merged leaps bring about the same bytes, and keep the ledger |

## Where it stands

Four validators of one core at 6,400 a second, each one run. Only the runs of the last column were on the final options.

| Seconds until it serves | Before | With the first four changes | With all |
|---|---|---|---|
| After 30 s away. The target is 30 | 43, 28 | 44 | **31.9**, by the acceptance case, with a clean audit |
| Wiped. The promise is 60 | 51 | 42 | |
| After 30 s away, while 24,000 a second are offered. The target is 60 | | | 36, 32 |

In the last column the test suite shared the cores at a low priority. The generator of the second overload ran up to 36 s late, but one door still got 8,700 to 11,500 submissions a second, and its audit was clean. The one that was watched for a minute was not `ready` by then, since old receipts yield to cuts.

**On 300 real validators the target is missed.** A region came back after 30 s at a full 10,000 a second, and served after 45 s at the median. One of the 75 took 171 s, and the others 27 to 59. The earlier 35 s were at about 7,500 a second on quicker hosts, so we cannot say whether it is better or worse there.
Each fetched about 105 MB, in leaps of up to 30 MB that took 3 to 5 s to come, and voted after about 25 s. The rest was compiling, on hosts that were 6 to 17% idle once they kept up.

Thirteen of them gave up leaps for a snapshot after 10 s, some with a long leap on its way. To ask for one makes many peers pin their state and copy it: in those ten seconds the survivors' collectors took 15 to 18% of a core in place of 6, whether they had merged anything or not.
A long leap that is under way now gets 10 s more. That has been tried only in the simulator.

**The 30 s are still missed. What is left is the compilers:** 9 to 10 s of CPU, and the slow running that feeds them, on a core that has a quarter to spare. Java 25 cannot keep machine code in its cache.

## A start at full size

One validator of one core, with 20 million purses and a million open auctions and escrows as services, killed while idle and started with a cold page cache. Tests shared its core at a low priority. It served after **22.9 s in 4 GiB, and 27.1 s in 1 GiB** from the same folder, and after 29.8 under a profiler. Each is one run, with no load.
It reads 2.2 GB. Under the profiler, filling the cache took 7.7 s and replaying the log 14.6, of which 8 went to reading pages. Nothing there was cheap to cut. Release 0.6.0's 62 to 96 s were for four validators on one disk, and do not compare.
