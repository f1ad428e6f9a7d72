# A dry run of `upgrade --withdraw` exits with 0 though nothing is posted

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`DeceptionTest.aWithdrawalThatTakesNothingBackFails`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Cause.** [The fix for a late withdrawal](late-withdrawal-says-nothing.md) looked only at real receipts.

**Fix.** A dry run's receipt gets the same test, and the command exits with 1.

**Cost.** None.
