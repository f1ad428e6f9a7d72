# One outage during `ServiceMethod.find` made that method refuse every call

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`AuditTest.aLibraryThatHasPaidAServiceStopsOnceAnUpgradeBringsAFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), of a flaw that an upgrade can mend. No test cuts the link

**Seen.** The link dropped for 25 s during `find`. With it back, every `build()` of that method threw `unchecked-code`.

**Cause.** The method kept its first verdict for good, even one that said only that the review could not be finished.

**Fix.** It keeps only a flaw that was found, where nothing within reach can be upgraded. `submit` judges the rest.
