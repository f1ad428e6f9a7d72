# A dry run of a payment that was made says that it never ran

- Ids: `clients6/dry-run-says-never-ran`
- Status: fixed
- Found by: a model tester
- Test: [`DryRunRouteTest`](../../network/api/src/test/java/tollgate/api/DryRunRouteTest.java), [`UserCommandsTest.aDryRunOfAFileNeverSaysThatItHasNotRun`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java)

**Showed.** After a purse of 1,000 had paid 600, `submit FILE --dry-run` of that payment said "would be refused" and "it never ran", which invites a second. An id that was refused for good "would be executed".

**Cause.** The route looked at the window, but not at whether the ledger had the id. The command printed a foreseen refusal in the words of a real one.

**Fix.** An id that was judged, or is delayed in the ledger, is `not-admitted` with the reason `judged` or `delayed`. No validator can know of a copy that is still on its way, and one of 0.4.0 answers as before.
So the command's dry run no longer says "it never ran", and `submit --dry-run` says when it is safe to make another. The quotes of a deposit and of a toll use fresh ids, and are as they were.

**Cost.** To try a call again after it has run takes a new id.
