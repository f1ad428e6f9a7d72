# A stranger could lock the pay of two load boards, and shut the buyer out of the manual's `hold.rho`

- Ids: none
- Status: fixed
- Found by: a model tester, robbing the examples
- Test: [`LaneTest.aShipperRefusesAClaimThatWouldLockItsPay`](../../tools/load/src/test/java/tollgate/load/examples/LaneTest.java), [`LargeContractsTest`](../../tools/load/src/test/java/tollgate/load/examples/LargeContractsTest.java), [`manual.scenario`](../../tools/cli/src/test/resources/manual.scenario)

**Seen.** For the price of fuel, anyone claimed every load of `lane.rho` or `large/order-book.rho` for the zero address. The shippers had their pay back only at `closeAt`.
In `hold.rho`, a stranger paid 1, and the buyer was told "already paid".

**Cause.** A claim bound the shipper without its consent. `hold.rho` named no price.

**Fix.** A shipper may refuse a carrier by name. That gives it no new way to cheat, since it could always withhold its confirmation, against which alone a carrier hands over the goods.
We did not let `cancel` do it, because a cancel that lost a race would then take a load from an honest carrier by accident. A claim that lapses would only have shortened the lock. `hold.rho` takes its exact price.

**Cost.** One more name in each board. A shipper that refuses must post again.
