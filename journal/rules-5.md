# Rules 5: gates in one machine

**The problem.** Many fixes change what a cut computes, and a network of 0.4.0 must upgrade one validator at a time. So this release must run rules 4 exactly, and rules 5 beside them.

| Option | |
|---|---|
| Freeze a copy, as for rules 3 | 17,000 more lines. It would still share values, primitives, the checker and the store, and each repair of a halt would be needed twice |
| One list of named flags | Every fix edits the same file, far from the code that it changes |
| **A named constant beside each change** | Chosen. `Gate.since(5)` has a name and a comment, and its uses list every difference |

**What guards it.** Ticks are part of a result, so almost any change can split a network. Before anything changed, release 0.4.0's own tests of the machine and the ledger were run with
their harnesses recording each cut and a digest of its outcome. Nothing of its product code was edited. The 286 tapes under 100 KB are committed, with 15 switches from rules 3.
CI records all of them afresh, random histories included, and replays those too. The machine's tapes reach the scenario programs that cannot be deployed on their own.

They hold only what those tests reach. A halt that 0.4.0 threw on has no tape, by its nature.

**Traps that were met.** A network's rulebook ended at the rules that it was founded with, or at 4, so none would have announced 5. The rules 4 migration must not run again.
The drift vectors pin rules 4 as released, and rules 5 separately.
