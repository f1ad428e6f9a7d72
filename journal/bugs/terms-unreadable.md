# No one can read a running contract's arguments

- Ids: `terms-unreadable`
- Status: fixed
- Found by: a model tester
- Test: [`TermsTest.anEscrowShowsWhomItPays`](../../tools/cli/src/test/java/tollgate/cli/user/TermsTest.java)

**Showed.** A shipper could tell a carrier that its pay was in escrow, and name another. None of 24 reads held the address.

**Cause.** Neither the state nor history kept a deployment. Its arguments lived on only in continuations.

**Fix.** Rules 6 keep the intent with the contract: see [the design](../contract-terms.md).

**Left.** The arguments of a contract that began earlier are only in its signers' file.
