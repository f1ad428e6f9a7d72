# `sign` says that a file posts the agreed upgrade, and it posts other code

- Ids: `commands/sign-names-other-code-than-it-posts`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.signNamesTheCodeThatTheUpgradeIsGiven`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`DeceptionTest.noByteOfADeploymentChangesUnseen`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A joint purse is a vault's admin. One owner writes a four-line block that takes `code` as an argument, ignores it, and calls `service.upgrade` with a constant. He passes the agreed code as the argument, and writes a file with `deploy --out`. The other owner runs `sign`, compares the hash as advised, and signs.

**Expected.** `sign` names the code that is posted, or says that it cannot tell.

**Seen.** `posts program` names the agreed code. The file has the same rows as an honest one. The block's own hash differs, but `upgrade` builds its block from no source, so `tollgate build` gives nothing to compare. The other code is posted, and pays its writer a saver's 5,000.

**Cause** in 0.6.0 (read, and borne out by the run). tools/cli/src/main/java/tollgate/cli/language/ServiceTerms.java:179-191 calls every argument that is a valid program "posted" if the block calls any `upgrade`. It never looks at what that call is given.

**Fix.** Each call of an `upgrade` has a row, made from what that very call is given, with the import that it goes to. Code that the block works out is `unchecked`. `--json` has the same as `posts`.
The blocks of `call`, `upgrade` and `transfer --asset` are recognized by their hashes, so an imitation no longer looks the same. The nonce and the epoch, which no row showed, have one.

**Cost.** None.

**Recognizing the block vouched for too much.** A model tester built it from a signature with its names permuted, so an invoice's number was paid as the amount. With a network, `sign` now makes `deploy`'s check of those names, and refuses. With none it says that they are unchecked.
