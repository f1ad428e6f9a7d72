# The explorer shows an upgraded service's old source, unmarked

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.6.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Steps.** Upgrade `meter.rho` to `meter-2.rho`, and open the service's and the deployment's pages.

**Expected.** The code that runs now.

**Seen.** The old source, unmarked. The link to the new code says that it has no source.

**Cause.** The pages showed the first deployment's program.

**Fix.** They show the code that runs, and then the first, marked as replaced.

**Cost.** An upgraded service's pages load two programs.

**Without the fix.** Against 0.6.0's pages this fails its tests: the first source is not the new one.
