# A timer's `else` runs at once, or its source is refused

**Problem.** Three repairs under rules 7 guessed whether a timer that was being set would outlive its service. Then a payroll with one timer, one `endAt` and no pause [lost 2,000 of 5,000](bugs/late-timer-loses-its-else.md). No guess can be right while a later call may move the end either way.

These options were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| Take the `else` for any timer past the present end | It stops a lease that a later call renews. And an end that moves closer still drops timers |
| Fire the remaining timers at the end, or let them hold it off | The first runs a forfeit before its time. The second charges a period after a cancellation |
| Store the `else` with the timer, and run it at the end | An `else` is an alternative to the rest of its method, which has run by then. `else { pay back; return }` before a `put` would pay twice, in programs that are stored already. Its local stacks have moved on, its caller has gone, and an upgrade may have replaced its code |
| **Decide where the end is final, and refuse the rest** | Chosen |

The end is final in `on end`, and after `on start` if no method calls `endAt` and there can be no upgrade. There the runtime takes the `else`, which also mends stored programs of that kind. An `else` that only aborts is left out: it would undo a last turn that went through under rules 7.

Everywhere else `DroppedTimers` allows only an `else` that does what the end does anyway. `on end` already runs exactly once, so the work has a place to go.
The check is not applied to an import's source, or no one could withdraw from a service that has the flaw.

## Code that is stored already

The compiler's refusal does nothing for bytes that 0.7.0 built. For those the ledger must choose, and each single rule robs some plausible program:

| Rule | Whom it robs |
|---|---|
| Drop the timer | A worker whose payroll pays the rest in its `else` |
| Always give the turn | A subscriber who has cancelled, and is charged one more period |
| Always run the `else` | An owner whose `settle(id) at t else deposit(...)` was settled meanwhile. A turn is written to find that there is nothing to do, and an `else` is not |

So a timer that renews itself from a stack takes its `else`, which is what 0.7.0's manual promised: "the `else` runs once the stack has too little, or the service has ended". Its own held steps cover that code. An `else` that only emits can rob no one, and runs too. Every other timer keeps its turn, since its `else` shows that its author wanted the work done whatever the end. A program that wrote such an `else` and also counted on the drop now gets that turn. No rule can serve both, since their bytes are alike.

`OwedElse` tells which `else` does more than stop, for the compiler and the ledger alike. [The bug's file](bugs/early-end-drops-a-stored-timer.md) has the exact rule.

## The model

The soundness model had come to ask `TimedMethods`, as the machine does, so a mistake there would have passed in both. It now has its own walk, `EndMoves`. It also works out for itself, in `LateElse`, what a timer past the end is owed.
