# One validator, or many reads, could freeze a client or fill its heap

- Ids: `clients/admitted-flood`, `clients/java-large-frame-exhausts-heap`, `clients/java-dns-freezes-client`, `clients/java-reads-starve-payments`, `clients/java-close-hangs`, N52
- Status: fixed
- Found by: model testers, and for N52 a model reviewer
- Test: [`EndpointTest`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java), [`OneValidatorsWordTest.aFloodOfAnswersIsAFalseAnswer`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`SubmitTest.readsThatWaitLeaveRoomForPayments`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`SubmitTest.whatIsAskedOfAClosingClientEndsToo`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`PeerTest`](../../clients/java/src/test/java/tollgate/client/PeerTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

| How it showed | Cause | Fix |
|---|---|---|
| A frame that said "admitted" millions of times froze Node.js for 6 s, and ran Java out of heap | Frames were counted, and not answers | Two answers for each deployment. In Java, one pool's unfinished answers take 48 MiB at most |
| A dead name server froze all payments for 10 s in 20 | Netty resolved names on the only loop | Look-ups run on threads of their own, one at a time for each name |
| Beside 2,500 followers a payment ended as unknown | All requests shared 1,024 connections, and failed past that | Submissions, reads and waits each have their own, and reads queue |
| Submissions that met `close()` never ended | They started after all had been given up | Every job starts through one gate, which knows of the closing |
| A liar that served every other deployment was never passed over | One prompt receipt cleared its record | It takes four to make up for each that a copy served |

**Cost.** More connections to each validator, up to 5,632.
