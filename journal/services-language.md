# The language of services

**Problem.** Of 12 business contracts that a model wrote in plain Rholang as a new user would, 2 worked as first written, and 2 proved and then paid the wrong party.
The design of services removes half-finished calls. Its syntax had never been parsed, and its machine lets any stack be emptied or dropped in silence, so a source could still seem to do one thing and do another.

**Choice.** One walk checks types and lowers to the kernel's terms. The checker then prices them, so the three constants are worked out in one place. The rules below came from writing the examples and reading the design for traps.
No other compiler was built. [A newcomer's tally](services-first-users.md) is apart. `calculus/service-compiler/src/test/resources/sources.txt` shows the refusals.

## What it refuses, though the checker would not

| Source | What it would have done |
|---|---|
| `deposit(pay, a); emit(count(pay))`, or a move in a loop | Reported 0, or paid everything to the first |
| A `Stack` parameter that is only counted | Sold the goods and refunded the price |
| `let deal = deals.take(id) ...; if (deal.disputed) { return }` | Removed the row, and refunded one side of a dispute |
| `join(pot, pay, owner)` as a statement | Paid the whole pot to the owner |
| `(seller, buyer, pay)` for columns named `buyer, seller, pay` | Paid the wrong party |
| An `Address` cell with no first value | Paid an address that no one owns |
| `self()` as a home, or a stack to or from an import, in a service that neither ends nor collects | Locked the tokens |
| `t.get(k) else 0 + 1`, `a - b else 0`, `x * (3 / 100)` | Added nothing to a row that is there; aborted below 0; given 0 |
| A local or parameter with a cell's or a purse's name | Left the cell unchanged, or compared `caller()` with the caller's own argument |
| `row.paid = true` on a copy that is never read again | Nothing |

The first three need to know which stacks a path has moved. That is two sets, carried through the same walk and met at each branch, with no fixed point and no guess about values.
A local counts as moved if either branch moved it. A cell does only if both did, since `if (isOver) { deposit(pot, winner) }; pot = join(pot, pay, owner)` is right.

The third rule was missed at first, and the compiler's own advice led into the trap: it refuses `require` in a timer, and said to write `if (...) { return }`. After a `take`, `require` puts the row back and `return` does not.

## Departures from the design

- **Columns have names**, with `type` and `const`. Names are not in the terms. An import gets them from its file, or from the source attached to the deployed service where the types agree.
- **Methods stand in any order.** Each is compiled when first called, which gives the order that the checker needs.
- **A method may be named `deposit` or `refund`.** Its arguments tell it from the function, or the call is refused.
- **A stack pays for a timer by `tick() at t from fuel`**, since in `{% tick() at t %}[fuel]` the `%` reads as a remainder. Such a timer may run a later method, so a second pass fills in its index.
  It fails once the service has ended: timers due by the end come first, so `at min(next, endsAt())` would repeat until the stack was empty.
- **Strings have escapes.** Plain Rholang keeps a backslash as it is written.
- **A timer may add to a `Wide`.** The design refuses whatever can fail there, which would refuse every sum. [Intervals and a count of steps tell which sums are safe](bugs/misfit-undoes-a-timer.md).
- **A file that parses as plain Rholang is plain.** So no word is newly reserved, and old sources keep their bytes.

## What failed

An import from a file first assumed its methods' costs from before pricing, which were 0. Every such call proved, and the merge refused it. Tests that only compiled could not see that; the stories now run.

## Measured

`tollgate prove`, whole command, three runs on 8 cores of a busy host:

| Source | Seconds |
|---|---|
| The auction, 0.9 KB | 0.6 to 0.7 |
| 60 methods, 41 KB | 0.7 to 0.8 |
| 1 MB, refused as too large | 2.0 to 2.3 |
| 1 MB with an error in every line, or nested past the limit | 1.4 to 2.3 |
| 30,000 timers of a method with 30,000 `require`s | 1.0 to 1.1. It was over 20 while each timer listed its method's faults again |
| 1 MB inside 120 nested statements that each end wrongly | 1.6 to 2.0. It was 4.4 to 4.8 while each error skipped its text again |

`FuzzTest` ran 300,000 mutants on each of two more seeds, 77 and 4242. None crashed the compiler, and the checker refused none but for size.

