# A full cut can drop a deployment unjudged, though its block is final

- Ids: the first disagreement of [the promises](../settling-the-promises.md)
- Status: open
- Found by: a model, reading the documents of 0.6.0
- Test: [`IntakeTest.everySoundDeploymentOfAFinalCutIsAnswered`](../../ledger/state/src/test/java/tollgate/state/IntakeTest.java) is expected to fail
- Meanwhile: count only a receipt as saved, and send the same deployment again, as the clients do

**Seen.** The brief calls a deployment saved once its block is final. Of 3,000 payments in one cut, about a third get no receipt. Their validator proposes them twice more, but not if it stops. No client is told that such a deployment is saved, and its id stays free.

**Cause.** Consensus orders blocks before anyone knows what they cost to run. The ledger bounds both a cut's work and its queue.

**Ways that were weighed, and not built.**
- To queue them all has no ceiling, and to run them all unbounds the cut. Both bring back halts by strangers.
- To refuse them with a receipt would keep the words of the promise. But anyone who can fill a cut could then use up others' ids, so that co-signers must sign again, and refusals are free.
- To keep a cursor into the final blocks, and finalize no more until it has caught up, would be a true fix. Blocks would become part of the state, of snapshots and of handovers, and one payer's heavy calls would stand before everyone's.
