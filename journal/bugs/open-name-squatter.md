# A stranger who waited on an open name faulted every body that used it

- Ids: `contracts/open-name-squatter-voids-close`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`RightPartyTest.aSquatterOnAnOpenNameFaultsNoBodyThatUsesItLater`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** For 2 tokens a stranger parked a receive with other sorts on the name where an auction announces its result. The close faulted, and the winning bid went home.

**Cause.** An open name takes the sorts of whatever waits there, and a mismatch faulted the sender or the receiver. A toll that is too high only left the term out.

**Fix (rules 5).** A mismatch on an open name leaves the term out too, and the receipt says so. That also mends running contracts.
