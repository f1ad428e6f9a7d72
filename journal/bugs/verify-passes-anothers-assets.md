# `verify` passes a saved balance into which another purse's assets were pasted

- Ids: `commands/verify-passes-anothers-assets`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.anothersAssetsDoNotVerify`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A purse has 5 dollars. Its owner saves `balance --json` for it, and for a stranger's purse with 1,000,000, which anyone can read. He replaces his file's `assets` with the stranger's, and hands it in as proof of funds.

**Expected.** `altered`, or `assets` under `uncovered`.

**Seen.** Exit 0 and `"verified": true`, with his `address` and an `assets.accounts[0].balance` of 1,000,000. The nested account keeps its true address in hexadecimal, so a reader who compares the two can notice. Nothing asks them to.

**Cause** in 0.6.0 (read, and borne out by the run). tools/cli/src/main/java/tollgate/cli/user/VerifyCommand.java:185-192 checks the two proofs apart, and never that they are of one purse. `statement --against` does check that, at StatementCommand.java:171.

**Fix.** Each account beside a balance must be that purse's, or the file is `altered`.

**Cost.** None.
