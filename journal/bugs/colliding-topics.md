# Events to chosen addresses freeze the API of every validator that has a follower

- Ids: `guards/colliding-topics-stall-api`
- Status: fixed
- Found by: a model tester
- Test: [`SubjectTest`](../../network/validator/src/test/java/tollgate/validator/history/SubjectTest.java)

**How it showed.** 60,000 events to addresses with one Java hash code silenced three validators for a minute.

**Cause.** `Subject` had no order, so `HashMap` kept its collisions in a list. Certified cuts queued for the API's thread without bound meanwhile.

**Fix.** `Subject` is `Comparable`. At most 256 cuts wait for the API, whose followers read any that it missed from the disk.

**The same elsewhere.** The key types of the maps and sets in the validator, the ledger and the machine were listed. The others that users choose have an order (`Hash`, `Name`, `PublicKey`, `String`, `Port.Id`), go by identity, or lie in trees. `Block.Id`, which a lying leader chooses, had none.

**Cost.** None.
