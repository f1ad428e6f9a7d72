# A slip could name a guardian whom no one holds

- Ids: `guardian-in-hexadecimal`
- Status: fixed
- Found by: a model tester, by reading
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

`account guardians` took a key in hexadecimal, and one slip in 16 is still a valid key. That would show only when the account had to be recovered.

**Cause.** A new owner signs the change, which catches a slip. A guardian does not.

**Fix.** Hexadecimal needs `--accept-hex`, as it does for a payee.
