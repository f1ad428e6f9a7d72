# The proof of a service

## The problem

A call through any number of services is one activation, so the kernel must bound all of it before it runs, in one pass, without trusting the compiler.
The plain checker tracks facts about sizes and which stacks each path has moved. We wanted neither here, and no byte dearer to check than today's dearest.

## What we chose, and what we did not

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Terms | One sealed `Term` of 23 kinds, where a statement has the value `()` | The first design had statements over the plain `Expr` and `Op`. But `if` and `each` have values and `else return` stands inside expressions, so both sorts would hold each other. New `Op`s would also have reached the machine of rules 3 |
| Its place in a program | Beside the same `Header`, with a body of Nil | A header of its own would have repeated arguments, purses, draws, labels and pins in the ledger, the command and both clients |
| Linearity | A stack is read only by a primitive that leaves so much less in its place | "Moved at most once on a path" needs flow analysis, and says nothing of a cell. Taking places also lets `deposit(best, a) else ...` fail with `best` unchanged |
| Types | The checker compares shapes, and the machine tests ranges, lengths and assets where a type is declared | Static subtyping would refuse `n = n + 1`, and a callee's asset is an argument that the caller's proof cannot know |
| The compiler's constants | `Checker.price` is the checker's own walk, which writes down what it would have compared | A second copy of the rules in the compiler |
| Cells before their first value | Each type has a blank | Proving that each is assigned first is flow analysis |

Only the chosen ones were built. Other departures from the first design:

- A key may have 512 bytes, not 256. Two addresses and a `String<200>` already come to 296.
- A computed value may have 1 MiB, since `rows(100)` of the registry is 105 KB. Work bounds it anyway.
- An empty stack has no home, and `home` fails on one. Otherwise it would give an address that no one can spend from.
- A key that does not fit its table has no row, so a stranger's long name takes the `else` and aborts nothing.
- A local, a cell or a parameter is one stack or holds none. A row with stacks is taken apart at once.

The price of no flow analysis: code after `else { ...; return }` is added to that branch, though no path runs both. The unused part comes back in the receipt.

## The cost of checking

Two bytes can name a local of a large type, so nothing may walk a type that the term did not spell out. A type keeps its shape as bytes, which compare in one step. Joining two
branches' types does walk, so it is rationed by the terms seen so far.

The figures are ns a byte from `CheckBench`, with the collector of `tollgate bench`, on a busy host. So each is beside the dearest plain family of the same run, which takes 33 on a quiet one.

| Build | Bytes | Dearest service | Dearest plain |
|---|---|---|---|
| First | 1,000 | 70, many tables | 34 |
| First | 65,536 | 39, deep types | 37 |
| A loop for a stream in `Type.counted`, and arrays for lists | 1,000 | 40, many tables | 43 |
| The same | 65,536 | 49, jumbled types | 39 |
| Three bytes for each node of a type, not one or two (`dc3f913e`) | 1,000 | 21, jumbled terms | 30 |
| The same | 65,536 | 32, deep blocks | 38 |

We had guessed that joins would be dearest. They take 18. Arrays in place of lists gained nothing that we could see. The last change makes no type cheaper to check: it makes a sender pay for one in bytes.

**Assets and upgrades** came later, and got three families: many assets, many upgrades, and their primitives in a random order. These are two runs of `tollgate bench check` at each size, on cores of their own on a busy host.

| Bytes | Dearest of the three | Dearest service | Dearest plain |
|---|---|---|---|
| 1,024 | 11.0, 15.5 | 22.0, at most 23.1 | 30.2, 36.3 |
| 65,536 | 10.4, 13.9 | 23.3, at most 23.6 | 30.3, 38.1 |

**The stack.** These walks recurse, so their need depends on which compiler has run. A thread of 144 KiB is enough without C1, and the deepest calls need 304 KiB with C1 alone. A validator's threads have 1 MiB.
The test had given them the plain checker's 160 KiB, and so failed by chance. It now gives 384.

## The model

`calculus/soundness` has a model that shares only the terms and their prices with the evaluator. It keeps no balances, but what each address would have if everything went home.
So it has no rule for a dropped stack, and cannot share a mistake in one. It does not have Keccak, BLAKE2b or signatures, and it counts events without reading them.

Its first runs found two faults, before either was released. The deposit of a removed row was never returned, and the receipt that paid an heir showed no debit.

To abort at each step with no hook in the evaluator, a test gives it a block that assumes too few steps of a method, which the merge would refuse.

With 2,000 seeds: 119,885 calls, of which 29,057 aborted, 16,810 timers and ends, 97,748 forced aborts and 12,112 mutants, all with no difference.

We then made 14 edits that each forget one charge in the checker, and 2 that each forget part of an undo. The default 150 seeds caught 15, all by the fifth seed. The one missed was the room for a
returned stack's new home, which matters only if the caller has no purse yet and no other room is spare. `ServiceRulesTest` pins that charge. These edits are not in `WeakeningTest`.
