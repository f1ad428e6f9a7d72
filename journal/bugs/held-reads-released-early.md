# One read's timer ends the wait of later reads for a full certificate

- Ids: a lead on promise H17
- Status: fixed
- Found by: a model tester
- Test: [`ShortReceiptsTest.eachReadWaitsItsOwnSecondForTheFullCertificate`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java)

**How it showed.** By reading. The holder of a short receipt could be told `pending` after far less than the promised second.

**Cause.** A timer released every read that waited for its height.

**Fix.** It releases only its own. It costs nothing.
