# `upgrade --withdraw` exits with 0 though the new code already runs

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`DeceptionTest.aWithdrawalThatTakesNothingBackFails`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Cause.** The ledger executes a withdrawal that finds nothing posted, and the command went by the receipt's status.

**Fix.** Whichever command sends a withdrawal, it exits with 1 and says so unless the receipt announces one. A check before sending would have missed a notice that ends on the way.

**Cost.** A script that withdraws twice gets 1 the second time.
