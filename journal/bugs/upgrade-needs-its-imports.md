# An upgrade could not do without an import

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ServiceUpgradeTest.newCodeMayStopUsingItsImportsThoughTheyHaveGone`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)

**Seen.** Once an imported service had ended, `tollgate upgrade` said to deploy it first, though the new code did not use it. Nor could new code stop sending on a plain name: the compiler said to leave the import out, and then that the imports differ.

**Cause.** An upgrade must keep its imports, but was compiled by the rules for a new service's.

**Fix.** In an upgrade an import that is unused need not be known, and an unused plain name keeps one shape so that the header still tells its kind.
