# After an upgrade, calls to two contracts of one program cut into each other

- Ids: `programs4/upgrade-splits-calls`
- Status: fixed
- Found by: a model tester
- Test: [`PassedCallsTest.anUpgradeToTheSameBodyKeepsShortCallsWhole`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.anEntryIsMissingOnlyOnce`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)

**How it showed.** `visit!() | order!()` paid a one-time gift once, and twice after `visit` was upgraded to the very same body.

**Cause.** A call was whole only in its author's queue, and an upgrade is another author. So the bodies of one run took turns between the two queues.

**Fix (rules 5).** [The index of calls that are midway](old-calls-cut-in.md) spans the versions. Before a call begins in any version, it finishes those that are short or of its own run. Another's long call is passed as before.

**Cost.** Each call to an upgradable contract looks into that index. An upgraded call begins only once it has been passed on, so a later call to a contract that was not upgraded may go before it.

The generator of `PassedCallsTest` was narrowed when the [first fix](first-fix-of-missing-entries.md) was taken out. Only its wider form was seen to fail on the old code.
