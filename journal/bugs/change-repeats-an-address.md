# A change of committee could give two validators one peer address

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead. A developer then showed it on a devnet
- Test: [`SharedAddressTest`](../../tools/cli/src/test/java/tollgate/cli/user/SharedAddressTest.java)

**How it showed.** `committee propose --add` took a card with a present member's peer address. At most one of the two could have been reached, so the slip would cost the network a member.

**Cause.** Only `genesis` checked that addresses differ.

**Fix.** `propose` and `approve` make the same check. A successor may still take the address of the one whom it replaces. Two names for one host are not noticed.
