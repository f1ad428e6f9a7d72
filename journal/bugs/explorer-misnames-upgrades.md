# The explorer links an upgrade to no one's purse, and leaves an asset in terms unnamed

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.6.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Steps.** Open an upgrade's event, and terms with an `Asset` argument.

**Expected.** The service, and the asset's name.

**Seen.** A link to a purse that is no one's, and `Stack<_>`.

**Cause.** Every topic was linked as a purse, and every argument written as source.

**Fix.** A topic that is one of the receipt's names links to that. Arguments, cells and methods' stacks name their assets.

**Cost.** None known. The change is in the page.

**Without the fix.** Against 0.6.0's pages this fails its tests: the terms never name the asset, and the event has no link to the service.
