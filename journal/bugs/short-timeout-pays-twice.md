# A look-up with a timeout misses an entry that a long call has in hand, and can pay twice

- Ids: `final4/short-timeout-pays-twice`
- Status: open
- Found by: a model tester, on four validators
- Test: [`PassedCallsTest.soDoesOneWithAShortTimeout`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)
- Exposed: contracts that take the `else` of a later deadline, such as `until now() + 50`, to mean that an entry does not exist, if a call can keep the entry through a long loop or a wait. The prover accepts them
- Meanwhile: test for a missing entry with `until now()`, as the manual does

**How it shows.** A user calls three times, the second time with a long loop that has its row in hand. The third call gets the one-time gift again, after about 20 s. Release 0.4.0 does the same.

**Cause.** A later deadline is a real one, which no long call may hold for over 10 s. Nothing tells a timeout that asks about an entry from one that refunds an escrow.

**What failed.** Holding such a deadline while a call owes a message on that name. [A stranger could then keep an escrow open](other-row-holds-deadline.md), and have a late call paid.

**Not tried.** A refusal by the prover of an `else` that adds the entry which its `for` waits for, under a later deadline.
