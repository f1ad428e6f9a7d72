# Services and plain code together

**Problem.** A plain contract could not read a service, and a method could not reach a plain contract. The two run in separate parts of a cut, with separate checkers, and neither may weaken the other's bound.

Only the chosen side of each choice was built, so there are no figures for the others. `PlainAndServicesTest` in `ledger/state` has the stories.

## Plain code reads a view

| Option | Verdict |
|---|---|
| An `atomic` block inside a plain body, as first designed | One grammar inside the other, and a new kind of process for 35 files that switch on them |
| An import of the service, with its views' costs assumed | The merge, the machine's imports and the prover's linker would each need a second kind of import |
| **One primitive with a fixed reserve** | Chosen. The checker adds 129 steps as it adds any primitive's. The merge knows nothing of it |

The machine runs the view with 128 steps at most, burns those that it took, and charges the view's declared work and its program's loading before it starts.
The price is that a dearer view cannot be read, and that a misspelt name shows only when it runs. The prover refuses a read in a later body unless it is under `try`. Counting it as a possible fault was not enough, since those checks ask only what a caller can cause.

The primitive needs a new version of programs, 4, since rules 5 must go on refusing what release 0.5.0 cannot decode.

## A method sends

| Option | Verdict |
|---|---|
| The call's own run goes on in the machine | One receipt would add up two sets of books, over several cuts, and a timer has no run |
| A stored outbox that later cuts drain | A new queue with its own deposits, and a send to a retired name could not fail in time |
| A deployment that goes through the merge | Its payer may have spent the toll by then, or it would race with `collect()` for the service's balance |
| **A deployment that the ledger makes in the same cut** | Chosen |

The call reserves the message's fuel and room in its own constants, and at its commit forwards them, with its stacks. A small plain program, which the checker verifies like any other, then starts with exactly those.
So no purse can be short, the machine needs no new kind of work, and an abort has only a list to forget. The machine starts these first, even in a full cut. A send costs the call 16,000 ticks, which bounds how many a cut has, and it fails while the machine has no vacancy.

At first the call's receipt returned all that, and the message's receipt debited it again. The sums were right, but a cut's debits could then exceed what a purse had held, which is the witness's test for an overdraft.

The design had the message speak for no one. It speaks for the service, as a call of another service does, so a plain contract can admit one service alone.

The reference model in `calculus/soundness` has no plain names, so generated programs never send.
