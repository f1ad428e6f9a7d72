# A validator that missed the change which moved it cannot start

- Ids: `operator/moved-away-cannot-start`
- Status: fixed
- Found by: a model tester
- Test: [`MovedValidatorsTest.oneThatMissedTheChangeWhichMovedItListensAtItsNewAddresses`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java)

**How it showed.** On its new machine it exited at every start, since it could not listen at the old address.

**Cause.** It took its addresses from its data folder's epoch.

**Fix.** It listens at the newest that its network file or its folder knows for its key, as the operators' commands already assumed.
