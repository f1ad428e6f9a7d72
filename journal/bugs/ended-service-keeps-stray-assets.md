# An ended service kept stray assets

- Ids: `ended-service-keeps-stray-assets`
- Status: fixed
- Found by: a model, reading the promises
- Test: [`AssetsTest.anAssetThatAServiceDoesNotNameGoesToItsHeirToo`](../../ledger/state/src/test/java/tollgate/state/AssetsTest.java), and the four after it

**Seen.** A service that named only tokens was paid 700 dollars, and ended. Its heir got none. `estate` could fetch them, but needed the id and the height of a receipt that validators prune.

**Cause.** A service's deposit covers opening its heir's accounts only for the assets among its arguments. Strangers can pay it any number of others.

**Fix.** Under rules 8 a service walks its list of accounts before it leaves, one in each turn, so the cut's budget for timers bounds the work. Where the heir has no account, the closing account's deposit opens one, in the same depositor's name. So the ledger does not grow, and a stranger cannot tie up the publisher's deposit.

An account that cannot close stays: the heir or the service is frozen, or its deposit is still needed for a stack that calls it home. The heir's address goes into its entry in the list, which was empty, and goes when it does. `estate<money>(address, heir)` then needs no receipt.

**Other options.** Keeping the service until its accounts are empty would let anyone hold its deposit, with a frozen asset of their own. Paying at the thaw needs an index from heirs to estates, which no one has paid for.

**What remains.** A payment after the service has gone still needs the id and the height, since an address that keeps nothing cannot name its heir.

[Other inputs of this kind](losses-that-the-checks-still-miss.md) are still open.
