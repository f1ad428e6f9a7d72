# Two large programs fill a contract's list of names

- Ids: `programs/known-N15-large-programs-fill-a-list`, N15
- Status: open
- Found by: a model tester
- Test: [`OpenBugsTest.twoLargeProgramsDoNotShutOutAThirdSubscriber`](../../calculus/machine/src/test/java/tollgate/machine/OpenBugsTest.java)
- Exposed: contracts that keep callers' names in one value
- Meanwhile: keep one message for each name

**How it shows.** Two callers with programs of 64 KB leave their names in one list. The third caller faults with `size-limit`. The state goes back, and no token is lost. Where the state would be lost, the prover refuses the contract.

**Cause.** Reading a term loads the programs whose names it holds, so a term may hold only 128 KiB of them. Without that limit one message could stall a cut.

**What would fix it.** Names that carry their own types, and load no program. That is a new stored form, and was not tried.
