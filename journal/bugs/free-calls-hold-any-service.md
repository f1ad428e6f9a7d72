# Calls that are refused for free can hold any service, at one call a cut

- Ids: `free-calls-hold-any-service`
- Status: open
- Found by: a model tester, on rules 9 before their release
- Test: [`WaitingTest.freeCallsThatTakeTurnsAtVastImportsHoldNoLineForLong`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) is expected to fail. [`WaitingTest.queuedCallsOfOneVastImportShareACut`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) covers the part that is fixed

**Seen.** A stranger published 14 services of 60 KB, and sent 600 overdrawn calls that imported them all and a victim's tender. They ended in 600 cuts, and cost nothing. A bid waited 60 s, and the tender's timer 57 s. The bid keeps its time, so the harm is the wait. By reading, plain calls can hold all plain contracts in the same way.

**Cause.** A cut takes up queued calls until their programs and imports outweigh it, and all that is later in their lines waits. Nothing is paid for loading the imports of a call that is then refused.

**Fixed in part.** Calls that need no further program now have half of the queue's turn, whatever the programs before them weigh. A stranger who alternates two sets of large imports still gets one call a cut.

**To try.** Rule on a queued call's funds before its imports are weighed. That is not enough alone: by reading, a wrong type for an import is refused for free too, and only after the load, and a call that runs pays little. So charge a queued call for the bytes that it imports, when it takes its place. A limit on declared work at the doors would not see these calls.
