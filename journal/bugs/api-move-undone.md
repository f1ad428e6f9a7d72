# A founder's move of its API alone was undone by the first change of committee

- Ids: none
- Status: fixed
- Found by: a model developer, as what was left of [a tester's find](moves-against-changes.md)
- Test: [`RunbooksTest.soIsOneThatWouldUndoTheMoveOfAnApiAlone`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Cause.** The change carries the addresses that were in the file when it was proposed. `submit` refused it if a peer address had moved since. It did not do the same for an API, since a submitter may reach those through a proxy.

**Fix.** A validator listens by its own network file, and shows that file. Where the submitter's differs from the change, `submit` asks that validator, and refuses unless it bears the change out. `recover` checks its validator's own entry.

**Cost.** A submitter with a route of its own to a validator that is down must first list that one as the change does. The stand-in of `MissedHandoverTest` now shows a network file, as a real API does.
