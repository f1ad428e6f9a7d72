# Batches of empty entries stall a validator, and then end it

- Ids: `guards/junk-batches-out-of-memory`
- Status: fixed
- Found by: a model tester
- Test: [`ReservationTest.leavingBuysNoMoreOfTheDoorsTime`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`CrossingTest`](../../network/api/src/test/java/tollgate/api/CrossingTest.java)

**How it showed.** 2,500 requests a second, each of 256 empty entries, from a client that closed at once. Votes waited, and the heap ran out in 30 s.

**Cause.** Waste was paid for by holding back the response, which a client that leaves does not want. The queue to the validator's loop counted bytes, and an empty entry has none. Its tasks shared one queue with consensus.

**Fix.** A request takes a turn for its entries before they cross, unless its connection has earned credit, and leaving gives up the turn. Each entry counts 512 bytes in the queue. Clients' tasks run in slices of 1 ms, between which the loop reads its links.
A read's body is decoded only in its turn, and a large body that is abandoned, or padded, counts as waste.

**Cost.** Connections with no admitted deployments share 10,000 submissions a second.

**Rejected.** Keeping the debt of those who leave. It grows without bound, and then holds back every honest mistake for as long.
