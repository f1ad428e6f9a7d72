# An ended service keeps stray assets, and money for a frozen heir

- Ids: none
- Status: open
- Found by: a model, reading the promises
- Test: [`AssetsTest.anAssetThatAServiceDoesNotNameGoesToItsHeirToo`](../../ledger/state/src/test/java/tollgate/state/AssetsTest.java) is expected to fail
- Meanwhile: nothing is lost. Anyone can [send it on](../../docs/services.md#the-end) with `estate`

**Seen.** The promise is that a service that ends keeps nothing. Dollars that were paid to one which names only tokens stay at its address. So does an asset in which the heir is frozen.

**Cause.** A service's deposit covers opening its heir's accounts only for the assets among its arguments. Strangers can pay it any number of others.

**Not tried.** The end could pass those on in slices, and give each closed account's deposit to the heir's new one. For a frozen heir there is no fix, since a freeze must hold.
