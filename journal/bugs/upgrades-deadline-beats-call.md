# Once a contract is upgraded, its deadline beats a long call again

- Ids: `break-machine/upgrades-deadline-beats-call`
- Status: fixed
- Found by: a model tester, in [an earlier fix](deadline-beats-long-call.md)
- Test: [`DeadlineTest.andOneThatImportsWhatHasBeenUpgraded`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java)

**How it showed.** A long call was in time for a first version, and too late for an upgrade with the same body.

**Cause.** The run was filed under the deployment that it imports, and the deadline belongs to the upgrade.

**Fix (rules 5).** A run that imports an upgradable name is filed under its publisher too, since only that signer can upgrade it.

**Cost.** It holds the timers of all that signer's programs, for the same 10 s at most.
