# Near the limit, a deployment that had been turned away twice waited 9 s

- Status: fixed
- Found by: a model developer, on [300 real validators](../300-validators.md)
- Test: [`SubmitTest.whatWasRefusedRoomThriceGoesToAnyValidator`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), and its like in [`failover.test.ts`](../../clients/typescript/test/failover.test.ts)
- Exposed: senders on a large committee near its limit, in no release

While the network has a queue, a door takes retries only into a small part of its own: at 300 validators, about three a second. All who were turned away by one busy validator went on by the same list of preferred ones, and used those parts up.
The other 287 had room, but a client came to them only after its 13 preferred ones, with pauses of up to a second between.

Both clients now pick from all validators alike after the third refusal.
