# The explorer shows an upgraded service's old source, unmarked

- Ids: none
- Status: open
- Found by: a model tester, in Chromium, on 0.6.0
- Test: none yet

**Steps.** Upgrade `meter.rho` to `meter-2.rho`, and open the service's and the deployment's pages.

**Expected.** The code that runs now.

**Seen.** The old source, unmarked. The link to the new code says that it has no source.

**Cause.** Not traced.
