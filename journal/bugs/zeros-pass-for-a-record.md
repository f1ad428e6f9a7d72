# A start can refuse a good vote log

- Ids: N50
- Status: fixed
- Found by: a model developer, by reading
- Test: [`LogTest.reservedZerosAreNoRecordAtAnyPosition`](../../foundation/host/src/test/java/tollgate/host/LogTest.java)

**Cause.** A header's seal covers its position. At position 1,114,675,946, and one in 2^32 after it, twenty reserved zeros were a valid empty record, which the vote log cannot decode.

**Fix.** A header of only zeros is no record. A true empty record there would say how much had been synced, which is not zero.
