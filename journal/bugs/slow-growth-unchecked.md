# Thousands of calls can fill a set of Ints where a fault loses the state

- Ids: what remains of `programs/long-text-voids-state`
- Status: open
- Found by: a model, while mending that
- Test: [`OpenBugsTest.aSetOfIntsThatCallsFillIsRefusedWhereStateIsAtStake`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java)
- Exposed: contracts that add callers' Ints to a set after state has left the body that took it
- Meanwhile: add to the set in the body that takes it, or test its size first

**How it shows.** A contract keeps a set of Ints in a message with no tokens, and adds a caller's number to it after a second wait. The 8,192nd number faults there, and the state is lost. Sums in the state are likewise taken never to reach 2^63.

**Cause.** The prover exempts such sets from its check on size. The shipped order book has one, which a test on the price keeps to 500 members, and the prover cannot follow that test.

**What would fix it.** Ranges for numbers, and a bound on a set from the range of its members.
