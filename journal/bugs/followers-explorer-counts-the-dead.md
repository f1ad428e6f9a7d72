# A follower's explorer says 4 of 4 with two validators dead

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Cause.** A follower has no links, so none showed as lost.

**Fix.** It says that it cannot tell. A page that is loading no longer shows the last one. The test gives the page a made-up status.

**Cost.** A follower's explorer gives no count of live validators. Since 0.8.0 it [repeats its source's](pages-say-too-little.md).

**Without the fix.** Against 0.6.0's pages this fails its tests: it says "Validator -1", and the last purse stays while a page loads.
