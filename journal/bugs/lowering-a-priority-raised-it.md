# Under `nice`, a validator that ran as root raised its background threads above the rest

- Ids: none
- Status: fixed
- Found by: a model, running the tests under `nice`
- Test: [`BackgroundPriorityTest.aThreadThatIsAlreadyLowerStaysSo`](../../network/node/src/test/java/tollgate/node/BackgroundPriorityTest.java)

**Seen.** Under `nice 10`, `WorkersWithSlackTest` found a niceness of 5 where it expected 10.

**The wrong guess.** That the test was at fault, for comparing with the niceness that it began with.

**Cause.** `BackgroundPriority` set a fixed niceness, and counted on the system to refuse a rise. Root is not refused. So the workers that should give way ran ahead of votes and cuts.

**Fix.** It reads a thread's niceness first, and only ever lowers the priority. The old test is unchanged.
