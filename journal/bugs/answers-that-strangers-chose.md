# A stranger voided an escrow through an honest third program

- Ids: `checker/relayed-answer`, `money/splintered-bid-voids-close`
- Status: fixed
- Found by: a model that reviewed the loosened checks, and a model tester
- Test: [`ThirdPartiesTest.noAnswerVoidsAnEscrow`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java), [`ThirdPartiesTest.noEntryOfTheRegistryVoidsAnEscrow`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java), [`ThirdPartiesTest.noPaymentWithManyHomesVoidsTheCloseThatPassesItOn`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java)

**How it showed.** A close asked a directory for a till, where a stranger had listed `7`. It faulted, 5,000 tokens went home, and the carrier got nothing. Another passed the winning bid on to a treasury, and faulted since the bid had 16,385 homes.

**Cause.** So that a shop's customer would prove, a name that was read from an import's answer was trusted. The review found the read from a map, but a whole name was trusted too: a bundle with no right to send faults as well.
So did an entry of the registry whose URI a caller had chosen. And no check knew that a send can fault on its stack.

**Fix.** `Dealings` trusts an answer only if no program that was asked sends on anything that it did not make. A chosen entry is a caller's value. A stack that may have others' homes is rehomed before it goes to a program that may have pools.
`deploy` now gives these checks the imports' programs when it is handed a built one.
A first version also refused change on the caller's own return channel, though only that call could fault.

**Cost.** Where something is at stake, a send on a name from a directory needs `try`. That is so even if the import only echoes a number beside its own name.

**What remains.** An import that is trusted can still answer Nil, or not at all.
