# Blunt rules for plain contracts

**The problem.** Five of the six worst known bugs of 0.5.0 read "the prover refuses a new one, unless…". Five passes of finer analysis had grown `flow` from 4,143 lines to 12,181, and model testers got past each pass.
Every hole was in a part that excused a construct: by what an `else` does, who tests a mark, where a bad value came from, or when tokens can leave.

**The choice.** Delete the excuses, and refuse the construct. [The manual](../calculus/prover/README.md) has the rules.

| Bug | No longer asked | Deleted |
|---|---|---|
| [Two look-ups](bugs/two-lookups-pay-twice.md), [a short timeout](bugs/short-timeout-pays-twice.md) | Whether the `else` pays. Whether a chain of waits, a second entry or a literal pattern is sure to end | `Stalls`, 299 lines, and a second check in `Absences` |
| [A skipped mark](bugs/try-skips-a-mark.md) | Whether the difference reaches a test, and whether two imports share state | `Influence`, 102 |
| [A barred way](bugs/fault-bars-the-way.md) | Whether a bad value is from the state, the time, an entry or an answer | Three filters |
| [Turnover](bugs/turnover-overflows.md) | Which ways out can be repeated | `Turnover`, 157 |

The code did not shrink in all, since two rules are new: [sends that speak for the deployer](bugs/import-speaks-for-deployer.md) and [upgrades that do not fit](bugs/upgrade-changes-arity.md).

**The cost.** We collected 2,531 sources from the examples, earlier finds and what the prover's and the machine's tests prove. 0.5.0 proves 1,045 of them. Now 33 are refused: the two new finds, and rows of the checks' own tests or generated programs.
The other 1,012 have the same bytes, though 15 of those are now refused with their arguments, for a total that only grows. None that was refused proves. Most of the 33 are safe. The set leans to tests, so it says little of users' programs.

Three waits that the manual allowed with an entry in hand are gone: for a second entry, for a literal pattern, and for state whose taker itself waits. Each rested on showing that a message is always put back, which is where the holes were.

## Tried, and too blunt

| Rule | What it refused |
|---|---|
| No deadline on a name that upgrades keep | Every upgradable contract with a look-up, which the machine serves rightly |
| An upgrade looks up only what its first version does | The manual's top-up of a share |
| A turn is one message only if each other send has it in hand | The registry example. This showed that a helper which answers on two callers' names was taken for state, so that the checks lost sight of an entry there. That is mended |
| No message at all under a `try` beside a payment | The manual's fee on a name from a directory, which no caller can make fault |
| Kept state is as suspect as an import's answer | `n + 1` in an upgradable counter |
| A party's entry is never one side of a product | Interest and vesting, whose sizes the arguments' check already bounds |
| No later deadline on any state that is put back | An escrow that joins its state with a confirmation |

## Where no blunt rule fits

These two differ only in what their author means:

```rholang
state!(owed.set(who, owed.getOrElse(who, 0) + count(money)), ...)   // a balance: `take` deletes it
state!(paid.set(who, paid.getOrElse(who, 0) + count(money)), ...)   // a turnover: `forget` deletes it
```

The first stays within the supply because every payout lowers it by as much, and the second does not. So with `total - count(due)` and `total - count(due) / 2`. Telling them apart needs a relation between a number and a stack on every path, which is finer analysis.
The blunt rule would refuse every map of balances that is read for a fee or for interest, which is the manual's own pattern. So the manual says once that a proof does not show that the books are right.

## The libraries

Only `deploy` checked arguments and pins. A Java draft now calls the same code, and a payment skips it after the first, since it would cost 230 µs each time. TypeScript cannot call it.

| Option | Why not, or why |
|---|---|
| Port the checks | Thousands of lines written twice |
| Decide at build time, for all arguments | Refuses `now() + period` |
| Test the arguments in the program | Changes its bytes, and so its purses |
| Ask a validator | Puts an analysis of cubic cost behind a public route, and trusts the answer |
| **Ship ranges with the built file** | Chosen. The client only compares |

`build` widens each argument until the checks fail for the whole range. One in an index, a computed divisor or a difference, or whose items are used as numbers, must be given to the build.
Of 398 sources with parameters, 322 need no condition, 59 get ranges, 2 need an argument, and 15 fail with small ones. The slowest search took 129 ms.
In those and 276 generated programs, none of 15,404 random calls within the ranges is refused by the checks. A first version missed `now() * (a - b)`, since the checks take an author's word that such a difference is not negative.

**The Java draft now uses those ranges too,** from a program's 16th call, and checks in full only what lies outside them. On a busy host a program written for 0.5.0 had fallen from 1,700 deployments a second to 270, and we first blamed the door, which had refused nothing.
Each build ran the checks, on a new thread. Over 20,000 builds from cold, on a busy machine, one took 110 and 74 µs in 0.5.0, 1,111 and over 1,200 with the checks, and 77 and 110 now.

The libraries do not make `deploy`'s dry run for tolls that no type shows, which needs a network. They have `dryRun`.
