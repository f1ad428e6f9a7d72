# A second owner's key was recorded as the caller

- Ids: `second-owners-key-is-recorded-as-the-caller`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

`call --from ann.account --key ben.key` was refused, and if forced, the record had Ben first while the service saw the firm.

**Cause.** Each `--key` became a signer of its own, ahead of `--from`. The manual called the first signer the caller, but a service sees the block's purse.

**Fix.** `--from` stays first, and a key that owns an account which is short of keys signs for that account. Particulars have `callers`, which follows from the program.
