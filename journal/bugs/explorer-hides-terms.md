# The explorer cuts a term's amount short, and hides upgrades

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.7.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Steps.** At 390 px, open the id of an upgradable service with `rates=[125000, 250000, 375000, 1500000]`. Upgrade it, follow the link to its new code, let it end, and open the id again.

**Seen.** The last rate read `1500`. Only the name's page said that an admin can take all, or that new code is due. The link led to another program, with no source. After the end, replaced code was shown as plain "Source".

**Cause.** Each page rendered terms in its own way. [An earlier fix](explorer-cuts-amounts.md) stacked only the tables that were known to hold amounts.

**Fix.** One card of terms serves every page, with who can upgrade and the next code. Every table stacks its cells when its own box is narrow. An ended service's page finds its last upgrade in its history.

**Without the fix.** Against 0.7.0's pages the test fails.
