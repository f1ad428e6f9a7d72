# A payment that waits for an earmark is passed by its payer's smaller calls

- Ids: none
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`EarmarksTest.laterCallsDoNotPassOneThatWaitsForAnEarmark`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A large payment waited for a queued call's earmark. Later, smaller calls took places of their own, so it waited for as long as a flood lasted.

**Cause.** One that waited for an earmark held nothing.

**Fix.** In each merge, what a covered deployment waits to spend counts as taken for all that come after it.

**Left.** Past 256 of one payer they wait in the queue, where they hold nothing between their turns.
