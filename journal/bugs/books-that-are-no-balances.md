# A pool's map passed for its books, whatever it held

- Ids: `contracts/dated-balances-lose-principal`, `break-prover/kept-rest-refunds-wrong-party`
- Status: fixed
- Found by: two model testers, and then the generated test
- Test: [`SaversTest`](../../calculus/machine/src/test/java/tollgate/machine/SaversTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A bank kept `(amount, since)` for each saver. One saver's interest came out of another's principal, and the bank got its whole reserve back. In a tender that split off all but the winner's bond, the winner gained a loser's 5,000.

**Cause.** The prover checked *when* an entry changes, and never *what* it holds or what the amount has to do with it. The machine reads an entry as a number of tokens, and anything else as nothing owed.

**Fix.** `Books` shows that no entry says more than its party has in the pool. A payout must then be within that entry, or a column of it. Or else every entry counts tokens, and the payout grows from the balance or is booked against it.

**What failed.** A first rule let entries overstate, as with a bonus, since the added look-up seemed to make the machine take the party's own tokens first. `SaversTest` broke that at once: the machine goes by the *first* look-up that covers the amount.
Having the machine treat a tuple as "owed everything" would not do where the reserve's owner is a saver too.

**Cost.** Sound banks that count in other units, or that pay interest on a partial withdrawal without booking it, are refused. They can pay interest from a stack of its own.

**What remains.** A running program keeps its bytes. Deploying its built file again shows whether it is refused now.
