# An entry's own values got no check for a fault that comes on every call

- Ids: `programs4/keyed-entry-locks`, `programs4/heavy-argument-voids-close`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`LocksTest.anEntryIsStateWhicheverCallMadeIt`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.anArgumentIsWeighedInAContractToo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`TotalsTest.aTestOfATextsBytesKeepsItsEntryPayable`](../../calculus/machine/src/test/java/tollgate/machine/TotalsTest.java)

**How it showed.** A term deposit with one message for each saver split at `due - now()`. After maturity every withdrawal faulted, and the tokens were held for ever.

**Cause.** A fault is harmless if the call chose the value, since another call can choose better. Any private message that some call had sent counted as the present call's, but the machine puts an entry back as it was.

**Fix.** `Choices` derives what the call brings: a field of its own message, or of a private call that every sender fills from its call. Picking an entry by `caller()` is no choice of its sign.
`deploy` also weighed arguments only where state would be lost, and now does where it would be locked.

Two tests had to count for the advice to work: `if (due >= now())` in the activation that subtracts, and the lane example's limit on a name's bytes.

**Cost.** Code with an entry's tokens in hand is held to the rules for one message of state, so a product of two of its numbers needs `try`. One story was refused, rightly: a fee made its balance negative. It is kept, beside a mended one.
The workload's board puts a name of any length in an event. It is proved with faults allowed, so that the workload's bytes stay the same.
