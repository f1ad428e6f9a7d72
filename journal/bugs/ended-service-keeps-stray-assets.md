# An ended service kept stray assets

- Ids: `ended-service-keeps-stray-assets`
- Status: fixed
- Found by: a model, reading the promises
- Test: [`AssetsTest.anAssetThatAServiceDoesNotNameGoesToItsHeirToo`](../../ledger/state/src/test/java/tollgate/state/AssetsTest.java), and the four after it. [`AfterTheEndTest.aLatePaymentDoesNotStayAtItsAddress`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java), [`AfterTheEndTest.norDoesOneInAnAsset`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java), [`AfterTheEndTest.aFrozenHeirIsPaidAtTheThaw`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java)

**Seen.** A service that named only tokens was paid 700 dollars, and ended. Its heir got none. `estate` could fetch them, but needed the id and the height of a receipt that validators prune.

**Cause.** A service's deposit covers opening its heir's accounts only for the assets among its arguments. Strangers can pay it any number of others.

**Fix.** Under rules 8 a service walks its list of accounts before it leaves, one in each turn, so the cut's budget for timers bounds the work. Where the heir has no account, the closing account's deposit opens one, in the same depositor's name. So the ledger does not grow, and a stranger cannot tie up the publisher's deposit.

An account that cannot close stays: the heir or the service is frozen, or its deposit is still needed for a stack that calls it home. The heir's address stays for good, in the unit of the kept label, so `estate<money>(address, heir)` needs no receipt.

**Other options.** Keeping the service until its accounts are empty would let anyone hold its deposit, with a frozen asset of their own. Paying at the thaw needs an index from heirs to estates, which no one has paid for.

**Money that comes home later.** A tester had another service hold 700 tokens in the ended one's name. They came home after it had gone, and stayed. Now such an estate is listed in `OpenEstates`, and any change to one of its accounts, by a service or by plain code, gives that account a turn. Polling would have cost unpaid turns for as long as a stranger liked. The heir's purse [opens with no deposit](heirs-purse-goes-between-parts.md). An heir that has ended is passed over for its own heir. `EstatesTest` holds this.

**Late payments and thaws (rules 9).** Both still waited for someone to call `estate`. Now each purse that a cut fills from nothing, and each account that it opens, is looked up among the estates, all in one batch. No filter was needed: opening a purse already writes three records.

An account that cannot go to a frozen heir is filed under that heir, on its own deposit. A thaw gives the heir a turn, which wakes one such account at a time, so any number of them fits the timers' budget.

**Left.** What rules 8 left at an estate is in no list, and no cut can afford to search for it. `estate` fetches it as before.
