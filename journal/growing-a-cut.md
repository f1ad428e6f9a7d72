# Growing a cut in each way, to find work that no meter counts

**The problem.** Three finds [stalled every validator for ten seconds](bugs/unmetered-work-stalls-cuts.md) with work outside any step. `bench dearest` had missed them, since it mutates what a loop does, and not what a program merely declares.

`tollgate bench growth` starts from plain calls and from calls to a service, and grows each of their dimensions tenfold, alone and in pairs: calls, programs, arguments, open names, their size, listeners, imports, sends, literals, timers, an `else`'s size and depth, and methods.
Each of the 75 cases counts its slowest of three cuts, at the least CPU time of three runs.

| Rules 9, one run on a busy machine | A cut, in ms | A tick, in ns |
|---|---|---|
| 2,048 honest calls to small contracts | 98 | 18 |
| The slowest cut: 1,000 plain calls with 20 KB of arguments each | 107 | 34 |
| The dearest tick: 1,000 plain calls with 30 imports each | 44 | 44 |

So no case took twice as long as the honest cut. That one is timed first, and may be too slow by what the compiler had yet to do. The benchmark was not run on 0.8.0. On real validators, the three finds' scripts took 0.7, 0.3 and 0.7 s of the cuts' thread, where they had taken about 10.

**Not covered:** three dimensions at once, as the search for deadlines needed, a cold ledger, and the delayed. A model tester kept 250 programs of 64 KB of open names waiting for funds, and each cut hashed them again, uncounted, for about 30 ms.
