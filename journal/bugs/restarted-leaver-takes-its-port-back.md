# A leaver that missed its handover took its peer port again at each start, and its successor exited

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RunbooksTest.aLeaverThatMissedItsHandoverLetsGoOfItsPeerPort`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aSuccessorStartsWhileItsLeaverStillHoldsThePeerPort`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Seen.** A member that was down was replaced by a new key at the same peer address. Whichever of the two started second then exited.

**Cause.** Such a leaver [stays in its epoch](away-leaver-keeps-its-port.md), so each start was a member's, and a start refused a port that was taken.

**Fix.** A member whose network file shows that it has left takes no port. One whose peer address was another key's waits for the port at a start, as it does at a handover.

**Cost.** None. A leaver whose network file lacks the change still refuses a taken port, since it cannot tell that from a mistake. It starts once the file is updated.
