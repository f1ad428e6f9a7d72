# `sign` says `expired` of a payment that ran

- Ids: `clients6/sign-says-expired-of-paid`
- Status: fixed
- Found by: a model tester
- Test: [`OfflineCommandsTest.whatHasExpiredIsShownButNotSigned`](../../tools/cli/src/test/java/tollgate/cli/user/OfflineCommandsTest.java)

**Showed.** A job signed and submitted a file, and did both again after its window. `sign` ended with `expired` and "Write another", which pays twice.

**Cause.** It used that code by the local clock alone, though the code promises that the deployment never ran.

**Fix.** The code is `window-closed`, as for a dry run, and the message says that it may have run. The command's only other `expired` is the validators' verdict.

**Cost.** A script that looks for `expired` from `sign` must change. The test asked for the old code, and now asks for the new one.
