# Four slips in the machine's own fixes

- Ids: none
- Status: fixed
- Found by: a model tester, by reading, and shown by a model developer's tests
- Test: [`RightPartyTest.norDoesOneKeepAFaultyCloseInTheSameRunFromRetiringIt`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`RightPartyTest.aPublishersProgramsThatAreNoVersionsKeepNoneOfEachOthersMessages`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`HeldUpTest.notEvenIfTheStrangerHurriesItOn`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`WholeCallsTest.aRehearsalPassesOverWhatTheCallWill`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java)

All were in rules 5 only, before their release.

| How it showed | Cause | Fix |
|---|---|---|
| A stranger's harmless call kept a faulty close from retiring its program, and 500 tokens stayed held | Once a timer's run had woken another's call, none of it counted as the program's own | Each activation goes by the marks on what it took |
| A bad job went back on its queue after a fault, to fault the next worker too | Any two programs of one signer passed for versions of each other | The receiver must publish or import an upgradable name |
| A stranger's listener ran before the call that woke it, and so could use up its deposit | A call to the stranger's program found the listener in its way | While room is rationed, that call does the first one's own work instead |
| A call waited for room with the state out | A rehearsal let a receive that asks for its caller take a message from no one | It pairs by the same test as the machine |

**Rejected.** Always moving such a listener out of the way. A deadline of its program could then beat a call that had reached it in time.

**Not a bug.** A run that rules 4 accepted holds no deadline of its imports after the switch. It was never promised that, and the hold would end within 10 s.
