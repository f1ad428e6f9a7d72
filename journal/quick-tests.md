# Quick and steady tests

**The problem.** All tests took 746 s on 32 cores, there was no quick set, and two of five runs were lost, probably to tests that depended on timing.
Maven tests a module only after those below it, a chain ten deep. Old releases were built three times in a run.

## Running them

| Option | Result |
|---|---|
| More Maven threads and forks | Not tried: the chain stays |
| One Surefire run with every module's class path | Not tried: modules have their own JVM options and JUnit settings |
| One build, then JUnit's console for batches of classes, longest first (`tools/junit`) | Chosen. It reads the modules and the JVM's options from the poms |
| That one build with Error Prone (`3173a3fe`) | Lost. Every test waited over 300 s for it on 16 shared cores, and one warning stopped them all. 97 s went to full collections |

So the linter is a part of its own, on a copy. `tools/released` builds each old release once, into `dist/released`.

`tools/test-times.txt` orders the classes and chooses the quick set: those under 5 s, any that are not listed, and the releases' tapes. Its first figures came from separate runs on a
busy machine, with a guess of 10 s for some that were not timed. With a limit of 15 s the set had not ended after 300 s on 8 shared cores. With 5 s it had not quite ended after 190 s, at a load of 100 on 32 cores. It has not been timed on a quiet machine. The whole run took 662 s at `e432dd58`, beside other work, and `replay5` was its longest part. To renew it, copy `dist/test-times.txt` over it after `./tollgate test java`.

## A clock for the Java client

The client's tests talk to mocks over real sockets, so a clock moved by hand would have to know when an answer is on its way. `IdleClock` moves only while the system shows every
thread of the process asleep. A stall of the machine then takes no time, and every test keeps its own limits. The first version looked every 0.1 ms and stepped 5 ms. The looking cost so
much that a wait of 1.5 s took 4 s. It now looks every 2 ms, and steps to the next timer, by 40 ms at most.
Leaving the JIT compilers out of the look [was a mistake](bugs/test-clock-steps-beside-a-compiler.md).

The TypeScript client has no such clock. Its tests with a short patience answer from memory or expect a failure, so by reading, a stall should not fail them.

## Tapes of rules 5

31 of the first 505 tapes of the machine did not replay, and the 25 of those that were tried on 0.5.0 itself failed there too. The tests' `World` looks up imports before a cut, and proving against one marks its program as loaded, which
saved the cut some ticks. Recording and replay now both use every import first. Tapes of over 100 kB or 2.5 s are left to `./tollgate test replay5`, as is one that was recorded
before that change and does not replay after it.

## Three tests that failed on a crowded machine

- The parser's deepest source overflowed a default stack. One caller in the prover lacked the deep stack that the others use, and so did the test.
- `MeshTest`'s flood lost frames, probably since a socket that stays full for 5 s breaks. It now keeps one frame waiting, with the same bound, and still fails without the throttle.
- The mended test of copies forbade any deployment to the neighbour, and failed 3 runs of 8: the client rightly goes there once it has passed over an idler. It now forbids only copies, passed 16 of 16, and fails without the feature.

## The compilers were half of the tests' CPU

The full run had grown to 29.6 minutes on 32 cores, all of them busy. Each test's JVM saw 32 cores, started twelve compiler threads, and optimised with full inlining what it then ran for seconds. Tests now have two compiler threads and a validator's limits on inlining.
These are seconds of CPU, from single runs side by side on a busy machine.

| | Defaults | Chosen | Others tried |
|---|---|---|---|
| `DamagedHistoryTest` | 104 | 52, with the serial collector | The serial collector alone, 108. No optimiser at all, 50, and a fifth longer |
| `SettledGapTest` | 82 | 46 | With the parallel collector, 39 |
| The ledger's `RandomProgramsTest` | 262 | 184 | With the parallel collector, 180 |

We had blamed the collector's threads. It stays G1, as in a validator.
