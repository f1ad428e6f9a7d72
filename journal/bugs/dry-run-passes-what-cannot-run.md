# A dry run says `executed` of a deployment that can never run

- Ids: `guards/dry-run-passes-what-cannot-run`
- Status: fixed
- Found by: a model tester
- Test: [`HeavyRequestsTest.aDryRunRefusesWhatNoSignatureCouldMakeRun`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java)

**Cause.** The route skipped the purses' policies and the window.

**Fix.** It makes the door's own checks, but for the signatures. A closed window is `not-admitted` with the reason `window-closed`, since `expired` would say that the deployment never ran. One that has yet to open is still foreseen.

**Cost.** A dry run must list the signers that its purses need.
