# Prices that strangers set

**The problem.** A stranger's price could hurt a signer in two ways. [A payment stood while its order was left out](bugs/burst-sends-calls-that-fall-short.md), and [a toll on an open name made a cost of 2 into 457](bugs/open-names-toll-can-be-raised.md).

| Option | Why not, or why |
|---|---|
| A dry run in the libraries | Tried in 0.7.0. A stranger could stop a worker with it, and a burst got past it. The price can also change after it |
| A short offer faults its whole activation | The payment may be in an earlier activation, as it was in the report |
| **Refuse such an offer outside `try`, if the program pays anywhere** | Chosen. It needs no network, and applies to built programs too |
| A smaller allowance for open names' tolls | A stranger would still take it, from every sender |
| **No allowance for them** | Chosen. `--fuel-max` already states what the signer agrees to |

To tell what open names add, the prover proves the source against the whole ledger but for them, and compares the fuel and each send's toll. The fuel alone would miss a toll that a contract's callers pay. That third proof is made only for a program with open names.

Imports and literal URIs keep their allowance, since the signer chose who is behind them. So does `tollgate run`, whose ledger has only the user's own files.

**Cost.** A call of an honest contract on an open name now needs `--fuel-max`, since nothing tells it from a squatter.
