# One payment, signed by two sets of an account's keys, can run twice

- Ids: none
- Status: open
- Found by: a model, by reading
- Test: [`AccountsTest.twinsThatAreSentAsBytesPayOnce`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) is expected to fail
- Meanwhile: save an account's deployment before you send it, and send those bytes again

The libraries [look for a twin](rebuilt-payment-pays-twice.md) of a deployment that is built again. They miss one that is still on its way or queued, or that the validators who answer have yet to run. Nor do they look if the second was read from bytes.

**Cause.** The ledger remembers ids, and twins have two.

**Fix, not made.** The ledger should also remember the bare id of what it accepts, and refuse a second. That is a change of the rules.
