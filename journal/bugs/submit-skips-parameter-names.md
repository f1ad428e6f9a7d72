# `submit` sent a block with swapped parameters, which `deploy` refused

- Ids: none
- Status: fixed
- Found by: a model tester, before the release of 0.7.0
- Test: [`AuditTest.swappedParametersAreRefusedOnceTheImportIsKnown`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), and [`TollsTest.submitTriesTheTollsOfAFileThatHasNotRun`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java)

**Seen.** A block was signed offline against a `from` file with two parameters in the other order. `submit` paid the broker the carrier's 4,500. The other way round, `deploy --out` and `sign` passed a build of 0.3.0 that `deploy` refuses as `toll-unknown`.

**Cause.** Commands made these two checks themselves, outside `Audit`.

**Fix.** Both are in `Audit`. Only the dry run for tolls is outside, since it needs every signature. `submit --allow-faults` still checks nothing.

**Cost.** `deploy --out` looks up imports that are pinned by hand, if a network is in reach.
