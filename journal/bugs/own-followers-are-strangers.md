# The followers of devnet and host were strangers to their own validators

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`FollowCommandTest`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java)

**Seen.** With `--followers`, the validators counted no listed request, so those followers shared the budget that anyone can use up.

**Cause.** Neither command wrote `listedFollowers`, or sources with passwords.

**Fix.** Each validator of the folder gets a password of its own, and the followers ask those validators first, unless their operator has named other sources. Both configs become private.

**Cost.** A validator that already runs reads its password at its next start. Release 0.5.0 refuses the setting, so it is written only where there are followers.
