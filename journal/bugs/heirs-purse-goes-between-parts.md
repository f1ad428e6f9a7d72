# An heir who spent the first part of a late inheritance did not get the rest

- Ids: none
- Status: fixed
- Found by: a model tester, trying other inputs of a fixed kind
- Test: [`EstatesTest.anHeirWhosePurseGoesAfterEachPartGetsTheNext`](../../ledger/state/src/test/java/tollgate/state/EstatesTest.java)

**Seen.** Another service held three sums of 30 in an ended one's name. The heir had no purse, got the first, and spent it. The others stayed at the ended service's address.

**Cause.** One unit of the publisher's deposit was kept to open the heir's purse. When that purse emptied and went, the unit went home to the publisher, and nothing could open the purse again.

**Fix.** An estate opens its heir's purse with no deposit, and the kept unit is deleted. The purse counts as 64 bytes of the capacity, like one of the genesis. An estate has one heir, so that adds at most a quarter to the unit of its [kept label](ended-service-keeps-stray-assets.md), which is bounded already.

| Rejected | Why |
|---|---|
| Use the kept unit only for the last part | A stranger who holds 1 token in the service's name would keep the heir from all the rest |
| Keep the heir's purse open while the estate is owed | It needs an index from heirs to estates, and a look-up for every purse that closes |

An asset's account always has a deposit, so an heir who has none still gets that asset in one sum with the last of it, unasked. The next test in that file holds this.

**One more of the kind,** found by reading: a turn passes eight heirs that have ended themselves, and money stayed with the ninth. That estate is now listed, and sends it on in the next cut. `andSoOnThroughAnyNumberOfEndedHeirs` holds this.
