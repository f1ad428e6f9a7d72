# A change of committee undoes a move, or an old move undoes a change

- Ids: `ops/handover-undoes-move`, `ops/move-back-ignored`
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.aFirstChangeThatWouldUndoALaterMoveIsRefused`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`MovedValidatorsTest.anEditEndsWithTheFirstChangeThatListsItsValidatorOtherwise`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java)

**How it showed.** A founder moved between a change's approval and its submission. The handover put it back at its old address, where it could not listen, and it halted. In a later epoch, a change that moved a validator back to its certified address was ignored.

**Cause.** A lineup lists every address, and does not say which it means to change. So a validator cannot tell a proposal that predates a move from one that reverses it.

**Fix.** The commands refuse both. A change file notes whose cards were given, and in the first epoch `submit` and `recover` refuse one that would move anyone else (`moved-since`). `propose` refuses a card that an edit would override (`moved-by-edit`).
An edit also ends with the first handover that lists its validator otherwise.

**Rejected.** Keeping a founder's edit through the first handover. Only the submitter could tell that it was one, and the validator reads its own file.

**Cost.** Such a change must be proposed and approved again. One that release 0.4.0 proposed or approved is not checked.

**A first version refused too much.** It also compared the APIs' addresses, and so refused a submitter who reaches them through a proxy, which `MissedHandoverTest` caught. [A move of the API alone](api-move-undone.md) is now told from a proxy by asking.
