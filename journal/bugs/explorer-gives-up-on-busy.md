# The explorer does not ask again after `busy`

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Seen.** One answer of `busy` left "Nothing to show" in place of a purse.

**Cause.** Each read was made once.

**Fix.** A page's reads are tried five more times in 8 s, under "Loading…". The overview's polls are not, since the next poll follows anyway.

**Cost.** A validator that stays busy gets six requests for one, and its error shows 8 s later.
