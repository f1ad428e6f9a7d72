# Dear cuts pile up until nothing gets in

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`DearCutsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DearCutsTest.java)

**Seen.** Whatever made cuts slower to run than to order took every validator out of service, also after a restart.

**Cause.** Nothing bounded the number of final cuts that waited to run.

**Fix.** See [backpressure](../backpressure.md).

**Cost.** Finality waits for execution: with over a third of the validators 2 s behind, short receipts stop as full ones do.
