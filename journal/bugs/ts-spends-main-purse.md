# For a purse `#P`, TypeScript spends the caller's main purse

- Ids: `clients6/ts-spends-main-purse`
- Status: fixed
- Found by: a model tester
- Test: [`network.test.ts`](../../clients/typescript/test/network.test.ts), "a program's own purse is the payer's that is bound to it, as for the command"

**Showed.** For `{% … %}[#P]`, the command and Java took from the payer's purse that is bound to the program. `Program.call` signed for the caller's main purse.

**Cause.** It took any name with no `(*)` for a plain one.

**Fix.** It follows the rule of Java's `PurseNames`: `#P` is short for `payer (*) #P`.

**Cost.** Such a call is refused until the bound purse is funded, or another is given under `purses`.
