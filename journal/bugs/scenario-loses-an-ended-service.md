# A scenario could not follow a service's money past its end

- Ids: none
- Status: fixed
- Found by: a model tester, in [ten contracts](../ten-contracts.md)
- Test: [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java)

**Seen.** `balance(address(fund))` failed once `fund` had ended, which is when a late payment needs testing. An invariant that called a view failed wrongly, as `import-retired`, if the service was paid in its last cut.
A failure showed a service's address as `tg1…`.

**Cause.** The address was read through an import. A service counted as living while its name was published, but one that is paid as it ends keeps its name for another millisecond.

**Fix.** The address is kept from the deployment, and shown as `address(fund)`. A service has ended once its time has come.
