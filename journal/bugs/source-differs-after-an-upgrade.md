# A true source was called false if it used what an upgrade had added

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`TermsTest.aSourceMayCallWhatAnUpgradeHasAdded`](../../tools/cli/src/test/java/tollgate/cli/user/TermsTest.java)

**Seen.** `tollgate name` warned that a service's source does not prove to its code.

**Cause.** The source was proved again against its imports' first programs.

**Fix.** If that fails, it is proved against the code that they run now.
