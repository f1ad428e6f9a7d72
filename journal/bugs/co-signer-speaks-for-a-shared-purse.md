# A co-signer let a plain program speak for a shared purse

- Ids: none
- Status: fixed
- Found by: a model tester, before the release of 0.7.0
- Test: [`SponsoringTest.aCoSignerLendsASharedPursesVoiceOnlyIfAsked`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), and [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

**Seen.** One owner of a 1-of-2 purse had the other sign a call that took only fuel. The purse became the caller, and a vault that obeyed it paid him 500.

**Cause.** `Sponsorship` knew that services and blocks speak for purses, but not that a deployment speaks for its payer if all of two or more signers own it. TypeScript had the same test.

**Fix.** Both count that as a use of the purse.

**Cost.** Such a co-signer needs `--allow-draws`, or `fundedBy`. A purse whose threshold is over 1 is signed for as before.
