# An honest upgrade's source was called false

- Ids: `contracts/honest-upgrade-called-false`, `user/upgrade-posts-code-that-call-then-refuses`
- Status: fixed
- Found by: two model testers, on real validators of 0.8.0
- Test: [`HonestServicesTest.anUpgradeOfAServiceWhoseTimerMayAbortHasATrueSource`](../../calculus/prover/src/test/java/tollgate/prover/HonestServicesTest.java), and `soHasOneWhoseImportsFileGivesOtherCostsThanTheLedger`

**Seen.** After an upgrade that the command itself had built, `call` refused even a withdrawal.

**Cause.** The check compiles the source again, and lacked two things that the author had. Its stand-in for the earlier code had no source, so no timer was known to be set with `try`. And it priced imports by the ledger, where the author's `from` file had given other costs.

**Fix.** The stand-in has the upgrade's own text, and each import's methods have the costs that the bytes assume. The merge holds the pinned service to those, so they need no trust.

The tester proposed that `upgrade` take costs from the ledger, and check before it posts. That would have left what 0.8.0 has posted refused for good.

A second model tester then showed the same with a `from` file that names columns, widens a result, or calls a view a method. So `upgrade` now also runs the callers' own check before it posts: `DeceptionTest.noUpgradeIsPostedThatItsCallersWouldCallFalse`.
Such code that 0.8.0 has posted still needs `--allow-faults`, until its admin posts again.
