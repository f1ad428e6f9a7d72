# One payment, signed by two sets of an account's keys, can run twice

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`BareIdsTest`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java), [`AccountsTest.twinsThatAreSentAsBytesPayOnce`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

The libraries [look for a twin](rebuilt-payment-pays-twice.md) of a deployment that is built again. They missed one that is still on its way or queued, or that the validators who answer have yet to run. Nor did they look if the second was read from bytes.

**Cause.** The ledger remembered ids, and twins have two.

**Fix,** under rules 9. The first twin that is accepted or queued claims their bare id, and a later one is refused at no charge. So at most one ever waits with a receipt, and no claim has to outlast the window. One that is refused in the queue, as for a revoked key, gives the claim up.

A claim is a mark among the judged ids, or beside a kept id if the window is long. Those sets cannot forget one item, so a release is one more mark. Signers whose keys never changed leave none, and cost a cut nothing: their id is the bare id. A twin of such a one is refused if it has any receipt, unless it was refused after the change, and [the refusal](refused-payment-is-called-a-twin.md) names that receipt.

**Left.** What an account's other keys signed under rules 8, and ran then, left no mark. The libraries' search covers that.
