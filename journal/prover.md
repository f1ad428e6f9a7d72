# The prover

## The problem

Ordinary Rholang has no types and no annotations, passes names in messages and collections, and loops by sending to itself.
The checker wants a shape and a toll at every send and receive. The prover must find them, in under a second with the JVM's start.

## The design

One set of values for each variable (0-CFA) shows which sends can meet which receives. Those that can form a *route*, with one
shape. Guards on a cycle suggest the sizes that a toll may depend on, those guesses are carried back to whoever pays, and a linear
program gives the useless ones the coefficient 0. Guessing too much is therefore harmless, which keeps the guessing simple.

The prover repeats the checker's reasoning about sizes rather than sharing its code. The checker's is tuned to be small and linear in
bytes, and knows the measures before it starts; the prover's must find them. `FuzzTest` holds the two together: in 8,000 generated
programs the checker refused no proof that was found. One gap is known: of `a and b` the checker keeps one fact and the prover both.

## What real programs needed

The plain analysis proves 32 of RChain's 38 examples. Each row turns one remedy off. The second column is the 44 programs of
`programs.txt`, which were written to exercise these remedies and so overstate their worth.

| Without | RChain | Ours | What it is for |
|---|---|---|---|
| nothing | 38 | 44 | |
| assuming that a counter stops at an equality | 35 | 39 | `match n { 0 => ... }` has no bound if `n` may be negative |
| unrolling over literal arguments | 35 | 40 | `dupe.rho` costs 10^depth, and two examples walk `[1, [2, [3, []]]]`, whose length is always 2 |
| a route for each method | 38 | 43 | `contract o(@"show")` calling `o!("get")` looks like a cycle. Padding gives each method its own arity |
| passing captured limits as fields | 38 | 44 | `i < n` with `n` captured. Unrolling hides the loss here; with a parameter nothing does |
| all four | 32 | 30 | |

Rejected without being built: a hidden counter that each turn tests. It would bound any loop whose turns can be counted in advance, but it
is a run-time test of funds that the author did not write. We later [built it after all](business-programs.md), where the prover can show that the test never fails.

## The count

`rchain/rchain` at 25e523580 has 88 `.rho` files under `rholang/examples` and `rholang/src/test/resources`. 49 are left out, each checked twice:

| Files | Why |
|---|---|
| 33 in `examples/linking` | They are input for the `export`/`import` preprocessor `link.scala`, and not in the grammar |
| 12 in `examples/old` | Ten predate the grammar (calls without `!`, `match ... with`). Two parse, but have a free name at the top, which RChain refuses too |
| 2 in `examples/vault_demo`, and `bond/bond.rho` | They look up the vault or staking contract |
| `failure_tests/unbound_name_test.rho` | It must be refused, and is, at the misspelt name |

None is left out for never ending. The first count left out `1.know_ones_revaddress.rho` too and claimed 38 of 38. That file needs
`rho:rev:address`, which serves the vault but is not its contract, so it counts, as a failure.

**Of the other 39, 38 prove and run unedited, with no fault, and 37 (95%) give the result that their authors meant.** The results were read against
each file's comments and RChain's interpreter source; no RChain node was run. The ten that report on `testResult` were also run with that
name printed, and all gave `true`.

The one that runs to another result is `tut-philosophers.rho`. It was written when `;` meant a join. In the current grammar `;` receives in turn, each
philosopher takes one utensil, and they deadlock: a legal outcome, and with oldest-first pairing the certain one. Reading `;` as a
join would print the meal, but would leave a message in place that Rholang consumes, so it was not done. Fresh names, registry URIs and
the hash in `tut-hash-functions.rho` differ from RChain's in value, and one quoted `for` in `tut-sets-methods.rho` prints as `Code(…)`.

Two other collections were first tried when the prover was written. Most of their failures are files that are not programs of this grammar.

| Collection | Files | Run cleanly | The rest |
|---|---|---|---|
| `JoshOrndorff/LearnRholangByExample` | 59 | 47 | 7 fragments with free names, 1 with an old peek sign, 3 that break a bundle's rights and fault, 1 with a `for` as a pattern |
| `F1R3FLY-io/rholang-rs`, less its copies of the old and linking examples | 94 | 51 | 23 in other syntax (agents, method sends, path maps, old forms), 8 with free names, 10 with system contracts that Tollgate lacks, 1 type fault, 1 with no bound found |

That last one sends each row back with `seq` 1 to a contract that matches `seq` 0. Flow does not look that far into a quote.
RChain's own `ListOps.rho` is refused too: its functions take the caller's code and call one another through one name.

## How tight

Of the 44 programs, 32 have a bound within 1% of what they use. Loops that count by one are exact. Slack comes from bulk primitives, which reserve two steps and
mostly use one, and from taking the dearer branch on every turn (1.59 for insertion sort). Two kinds stayed loose, and still do where literals do not help:

- A coefficient is a whole number, so a counter that strides by 10 with 5 steps a turn reserves twice its use, and by 100, twenty times.
- A list taken out of a tuple or map has no known length, and is reserved for at 8,192 items.

## A second pair of eyes

110 further programs were written without looking at the prover's tests, with 7 pairs of files run in both orders. Seven never end and are
refused, and two had mistakes of their own. No program printed a wrong value. Of the other 101, 81 ran at first and 89 do now; of the 14 runs of pairs,
4 worked and all do now.

| Failure | Remedy | Before | After |
|---|---|---|---|
| A list or count taken out of a literal tuple, map or list | Flow knows the few literals that it can be, so the send branches on them (`Spelling`) | refused, or 32,781 reserved for 25 | 26 for 26 |
| A loop steered by `get`, `contains`, or a growing literal | Unrolling works those out. Growth comes last, since each value of an accumulator takes a copy | refused | exact |
| Counting to 1,000 by 10 | A loose proof is also tried unrolled, and the cheaper one kept | 1,019 for 510 | 423 for 423 |
| `if (n != 0) loop!(n - 2)` from 5 | The literal is tested against the stride | proved, then faulted | refused |
| Calling an object, or running code, that another deployment handed over | It offers 100 tokens, and the rest goes home | faulted | runs |
| A send on an open name before its contract | `run` proves the later file alone and starts again with its tolls | refused | runs. A network takes the send, and refuses the contract while that message waits, since it brought no toll |

An allowance on every send to a stranger was rejected: each answer of a server would carry it, and a call that uses 18 tokens would reserve 118. So
only a send that brings a name has one, and an answer to another deployment's *contract* still faults. Trying every loose loop unrolled took a
program of 40 loops from 1.1 s to 1.9 s for no gain, so it is done only if there are at most four.

The 12 that are still refused: one uses `BigInt`; two recurse on an open name, where any caller must be priced; Collatz from 871 takes over 160 calls; and in eight
what comes back on a channel steers the recursion (quicksort, merge sort, Ackermann, a sieve, a drained iterator, a generic `while`, a factorial of a factorial, a
composition of compositions). Counting by 100 for 1,000 turns still reserves 20 times its use, and by 2 to an equality twice: both need a divisor in the checker's measures.

## The solver

| Library | CPU for a 12-row program in a cold JVM, above an empty `main` (median of 5) |
|---|---|
| Hipparchus | 65 ms |
| Commons Math 3 | 83 ms |
| ojAlgo | 299 ms |

ojAlgo has integer programming, but rounding one unknown up at a time has been enough. Tolls that no cycle touches are worked out
directly, so most programs never load a solver.

The first version (60b47f4) solved one linear program for the whole source. With a hundred loops that stop at an equality, or one bad loop among
a hundred, it had not finished after 60 s, because finding the conflict solves it again many times. Solving each connected block alone
(db49289) takes 0.8 s and 1.7 s. The same commit caps each set of values at 16, which took 1,200 receives on one name from over 60 s to 1.7 s. A chain of 1,000
contracts written last to first took 13 to 25 s, since flow made one pass over the program for each link. With an agenda that repeats only what has
read a set that grew, chains of 250, 500 and 1,000 prove and run in 0.07, 0.18 and 0.47 s in a warm JVM. A chain that carried a list was worse than quadratic in the
solver (0.6 s for 250, 2.2 s for 500), until tolls that depend on a size but touch no cycle were also worked out directly (0.15 s, 0.29 s). All these were measured on a shared machine at load averages of 50 or more.

## Start to finish

`./tollgate prove` on a generated program of 201 lines and 40 loops, JVM start included, on two cores of a shared machine at a load average
of 44: a median of 0.92 s (0.86 to 1.10), against 0.61 s for `transfer.rho`. With `-XX:TieredStopAtLevel=1` it was 0.64 s against 0.52 s. At load
averages over 100 the medians were 1.1 to 1.5 s, with or without that option. The launcher now sets it for `prove`, and medians of 7 at a load average of 40, on all cores, were 0.68 s for 40 loops and 0.51 s for a one-line program. A quiet machine then gave 0.57 to 0.71 s.

Little of that was proving: `Nil` took two thirds of the CPU that 200 lines did. The log of loaded classes, with their times, showed the rest.

| Cause | Remedy | Gain |
|---|---|---|
| Picocli is compiled for Java 5, and the start cache takes no class so old | The build gives its classes stack maps (`ClassUpgrade`) | About 0.1 s of CPU, in every command |
| The cache loads all of its 4,400 classes at each start, the network's too | `prove` has its own, of 2,900 | Up to 0.1 s of CPU |
| `PublicKey` named the Corretto provider, so linking it loaded that class and checked its signed jar | A holder class. We left the signature on, since some JDKs demand it of a provider | 0.09 s |
| The JVM starts several compiler threads on a machine of many cores | `-XX:CICompilerCount=1` | 0.36 to 0.28 s, at best |

A smaller heap, no performance counters and later compiling made no clear difference. What is left is 0.05 s in the launcher, 0.1 s to start the JVM, and the first run of each
`switch` over types, for which the JVM writes a class and which JDK 25 cannot cache.

| Medians, in turn | Five auctions, 210 lines | Forty loops, 201 lines |
|---|---|---|
| An idle machine, three times 7 runs: 0.1.0 | 0.68, 0.69, 0.66 s | 0.67, 0.72, 0.65 s |
| The same, with the first three remedies | 0.50, 0.52, 0.44 | 0.53, 0.57, 0.51 |
| 14 cores of a busy machine, 15 runs: 0.1.0 | 0.66 | 0.69 |
| The same, with all four | **0.40** (0.30 to 0.68) | **0.36** (0.30 to 0.53) |
| One core of it: 0.1.0, and with all four | 0.64, 0.45 | 0.65, 0.49 |

## Bugs that tests found

- `tut-rcon.rho` ran and printed nothing. It matches on `@"age"!(age + 1)`, and the machine sees into a quoted send only if its operands are
  atoms. Operands are now worked out when the quote is made, but only for quotes that the program never runs, since that moves a fault.
- The assumption that a counter stops at its equality makes a caller fault if it would pass it. That is right only if passing it means never
  stopping. Among 2,500 generated programs run on the machine, one that ends was made to fault, because the equality guarded only some turns. It must
  now guard all of them, and it is tried only after the cycle has failed without it. The two that still fault do run for ever in Rholang. A loop that
  also has an exit that bounds nothing, and is called past its equality on purpose, would still fault.
- `count(payer)` crashed the encoder with an unbound slot. Garbling the examples found it.
