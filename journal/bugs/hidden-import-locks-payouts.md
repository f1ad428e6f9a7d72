# An upgradable import of an import locks a pot, and `name` shows no such risk

- Ids: `contracts/K3-hidden-import-locks-payouts`, K3
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.anUpgradableImportOfAnImportIsShown`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A cover holds 5,000, never ends, and imports a final index, which imports an upgradable gauge. The farmer reads `name` of the cover. The gauge's admin upgrades its view to abort. Someone settles.

**Expected.** The farmer is paid, or `name` has said who could stop that.

**Seen.** `name` says nothing of upgrades. `settle` aborts, and the 5,000 stay locked for as long as that admin likes.

**Cause** in 0.6.0 (read). tools/cli/src/main/java/tollgate/cli/user/NameCommand.java:128 uses `upgradeRows`. `call` and `sign` use `upgradeRowsThrough` (LiveService.java:85), which follows imports.

**Fix.** One walk, `Powers.overImports`, follows every pin for `name`, `terms`, `call`, `deploy` and `sign`. A pin that it does not find running is `unchecked`.

**Cost.** `name` and `terms` make one more read for each contract that is reached.
