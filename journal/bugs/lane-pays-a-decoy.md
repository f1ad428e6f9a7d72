# In `lane.rho`, a confirmation paid a cheap load of the same name

- Ids: `lane-confirmation-pays-a-decoy`
- Status: fixed
- Found by: a model tester, robbing the examples
- Test: [`LaneTest.aNameMeansOneLoad`](../../tools/load/src/test/java/tollgate/load/examples/LaneTest.java)

**Seen.** A shipper posted "L" for 1, claimed it in a carrier's name, and posted "L" for 10,000. The carrier claimed that, and the confirmation of "L" paid it 1.

**Cause.** Nothing kept a shipper's names apart, and a receive takes the oldest match.

**Fix.** A name is good for one of a shipper's loads. Freeing it again would make every call take one turn, as the prover insists.

**Cost.** A post's toll is 26, and was 17. Each post leaves an entry, with its deposit, until the lane closes.
