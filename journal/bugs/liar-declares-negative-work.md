# A liar's entry can declare negative work to every door

- Ids: none
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`QueueDrainsTest.aNegativeNumberInPlaceOfAListDeclaresNoWork`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java)

**Seen.** With a negative number in place of a list, a call declared negative work. Doors add up the work of all lanes, so one such entry could turn their limit on heavy calls off.

**Cause.** The quick estimate does not check that arguments fit, and a number's size is its value.

**Fix.** It is 0 outside the range that a call may declare. The estimate of the bound already was.
