# A replaced key still signed for other accounts that listed it

- Ids: none
- Status: fixed
- Found by: a model tester, before any release had accounts
- Test: [`RotationTest.aKeyThatIsReplacedInItsOwnAccountIsReplacedInThoseThatListIt`](../../ledger/state/src/test/java/tollgate/state/RotationTest.java), [`AccountsTest.anOwnerWhoReplacesTheirKeyKeepsTheirPlace`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

**Seen.** Ann owned a firm's account, and replaced her own key. The old key still spent from the firm.

**Cause.** An owner was a bare key, while a signer, and a seat in a joint purse, was an account.

**Fix.** An owner is an account too, and its present owners sign in its place. [The journal](../replacing-keys.md#owners-are-accounts) has the options.
