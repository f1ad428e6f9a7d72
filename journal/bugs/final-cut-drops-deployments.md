# A full cut can drop a deployment unjudged, though its block is final

- Ids: the first disagreement of [the promises](../settling-the-promises.md)
- Status: fixed under rules 8
- Found by: a model, reading the documents of 0.6.0
- Test: [`IntakeTest.everySoundDeploymentOfAFinalCutIsAnswered`](../../ledger/state/src/test/java/tollgate/state/IntakeTest.java), [`FinalQueueTest`](../../ledger/state/src/test/java/tollgate/state/FinalQueueTest.java) and [`OrphansTest`](../../tools/sim/src/test/java/tollgate/sim/stories/OrphansTest.java)

**Seen.** The requirements call a deployment saved once its block is final. Of 3,000 payments in one cut, about a third get no receipt. Their validator proposes them twice more, but not if it stops. No client is told that such a deployment is saved, and its id stays free.

**Cause.** Consensus orders blocks before anyone knows what they cost to run. The ledger bounds both a cut's work and its queue.

**Fix.** The ledger [queues what a cut has no time for](../binding-finality.md).

**A later doubt.** A model tester sent 900 calls with windows of 4 s, and 252 were refused as `expired`. No record of that run says when they became final. Such a burst in `FinalQueueTest` expires only those that became final too late, which is what doors that hold a burst back bring about. On four real validators, 790 of 900 such calls were seen final in time, and all 790 ran. But reading every way to `expired` found two where the ledger's own lack of time led there: a delayed call whose imports a cut had no time to load (2 of 8 expired in the test), and a program whose open names it had no time to read. Both are now queued. Only a wait for the payer's own funds, or for an import that has yet to become final, still ends with the window.

The rest of this page is about rules 7.

**Fixed in part.** Every validator runs the cut, and so knows what it dropped. `Orphans` keeps those of other lanes, and sends them to its own door if no lane brings them again. No cut's result changes.
In the simulator a cut dropped 432 of a block's 1,000 loops, and their validator was killed. They never ran. Now all 1,000 do with no client's help, also with two of seven killed.

**What failed.** At first the lanes took turns in order from the dead one. The second began before the first had sent all, and 176 of the 432 were proposed twice. With an order for each id, 101 were, since every turn had come by the time that the cuts had passed. Turns now begin after those, and none is.

A model tester then filled the ledger's table of programs, and 248 of 338 never ran: their lane had sent the program only once. Such programs are now kept too, and so are the entries that were dropped for want of one. Another tester then saw 1,000 of 1,000 run on real processes, twice.

**Cost.** Up to 10 MiB of heap. Nothing more is sent while the first lane keeps trying.

**What remained.** The ledger itself still forgets them. One never runs if its validator stops and also:
- over 4 MiB of others, some 10,000 payments, are waiting so, and its lane is past its share of 4 MiB more;
- or its window closes, or 11 minutes pass, before any door has room for a retry or its import is published;
- or the ledger does not keep its program, and cuts carry 2 MiB of other such programs meanwhile;
- or every other validator restarts meanwhile.

**Ways that were weighed, and not built.**
- To queue them all has no ceiling, and to run them all unbounds the cut. Both bring back halts by strangers.
- To refuse them with a receipt would keep the words of the promise. But anyone who can fill a cut could then use up others' ids, so that co-signers must sign again, and refusals are free.
- To keep a cursor into the final blocks, and finalize no more until it has caught up, would be a true fix. Blocks would become part of the state, of snapshots and of handovers, and one payer's heavy calls would stand before everyone's.
