# A payout from 100 homes is booked as a release

- Ids: `commands/K13-wide-payout-is-no-payment`, K13
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest.aPayoutFromManyHomesIsAPayment`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)

**Seen.** A fund paid 100 pledges to one payee, whose statement had a `release` of 1,000 and no payment.

**Cause.** Past its limit on legs a receipt dropped those of purses that it did not move, and what no leg explains is a hold or a release.

**Fix.** Under rules 7 [each payer is named](held-money-leaves-no-item.md). Legs of homes that money only passed through keep their kind and their sum, and name the zero address. Keeping them all would let a loop of rehomings fill receipts. Aborting would lock funds that already run.

**Cost.** A receipt grows with its payers.
