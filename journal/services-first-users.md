# Services, as a newcomer writes them

**Question.** In plain Rholang, 2 of 12 business contracts worked as first written, and 2 paid the wrong party. Do services do better?

**Method.** The tester is a model, and the outcomes are model-labelled. It read `docs/services.md` and `docs/cli.md` alone, wrote ten contracts, and saved them before running anything.
Each then went through 5 to 12 calls with `tollgate run`, against balances worked out beforehand. This is one tester and one try, on other contracts than the twelve.

| Contract | On `556a6fd8` | What it took |
|---|---|---|
| Invoice factoring | As first written | |
| Prepaid subscription | As first written | |
| Milestone escrow with an arbiter | As first written | |
| Dutch auction at one price | As first written | |
| Demurrage | As first written | |
| Multilateral netting | As first written | |
| Insurance pool | A fix that the compiler named | A `collect()`, since stacks had `self()` as their home |
| Lending pool that calls an oracle | A fix that the compiler named | `refund(loan.collateral)`. Its callers in another folder also met the fault with imports below |
| Vesting | A fix that the compiler named | An `else` on a division. The error gave the rule, but not the line |
| Multisig treasury | Misled | Appending to a row's `List<Address, 10>` was refused, with advice that did not apply |

So **6 worked as first written, 3 needed fixes that the compiler named, and 1 misled. None paid the wrong party or locked money.**

The compiler has changed since, and 5 of the first versions now prove. The treasury does. The subscription needs a `refund`, and netting and vesting need [a `Wide`](bugs/misfit-undoes-a-timer.md). Each error names its fix.

**On four validators**, factoring, the escrow, the treasury, demurrage and netting ran at once. Between calls two validators were killed and restarted, one was wiped, and all four were killed together. All 25 balances were exact, as read from the wiped one.

## Faults found

The first three came from about 70 small services with odd or bad input, and not from the ten.

| Fault | Now |
|---|---|
| A `return` after a `take` dropped the row and refunded the wrong party | Refused |
| Change from an import's stack went to `self()` in a service that could never spend it: 40 of 50 tokens were locked | Refused |
| A number that did not fit undid `on end` and its payment | [Refused](bugs/misfit-undoes-a-timer.md) |
| An imported file's own imports were sought in the wrong folder | Fixed |
| A declared column of a `var` row was held to its first value's size | Fixed |
| `run` hid the abort of `on start` behind a later file's missing import | Fixed |
| A plain `import` of a service says "both Any and Stack" if a stack is sent. With other data the ledger refuses it, at no charge | Open |
| `deploy` gives a fault's line, but not its service | Open |
| A receipt prints U+202E in an abort or an event as it is, which can reverse the rest of that line | Open |

## What held

| Tried | Saw |
|---|---|
| An end with 30,000 rows of stacks | All went home, and nothing stayed held |
| 27,000 timers due at the very end | All fired before `on end` |
| 8,000 timers and 16,000 rows on four validators, all killed 0.4 s after the end's time, and one wiped | The network waited for `resume`, as its rule for restarts says. Then both parties' balances were exact |
| Keys, rows and members at their limits and past them; types, constants and calls that double; 5,000 brackets | Accepted at the limit, and refused past it within 3 s |
| A label listed again with one more method in front | An old build called the right method. A call signed for the old service was refused at no charge |
| One service imported under two names; an import that has ended; an `else return` inside `join` or `deposit` | No token went astray |
