# A handover strands a validator that is one cut behind, so one fault stops receipts for 9 s

- Ids: `consensus/handover-strands-a-validator`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.oneThatMissedOnlyTheLastCutsIsSoonBackForItsVote`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java)

**Steps.** Four validators, of which only the leader is faulty. Its frames to one peer are lost just as a change of committee is submitted. After the handover it is killed.

**Expected.** The three sound validators go on within 5 s.

**Seen.** That peer lacks only the last cut, and its links to the other two are whole. It waits, drops its ledger, and fetches a snapshot. No receipt comes for 8.4 to 9.8 s, with a ledger of 2,000 purses.

**Cause** in 0.6.0, confirmed by the log's times. Those who move on serve the ended epoch's cuts to followers, but no longer to members (network/validator/src/main/java/tollgate/validator/`Epoch.java:244`). The peer waits 3 s for a cut that cannot come (`epoch/Succession.java:308`). It then waits over 4 s for a live snapshot (`snapshot/Search.java:56,66`), which a network that needs its vote cannot certify, although both peers have the handover's snapshot on disk.

**Fix.** While fewer than 200 cuts are known to have followed a handover, its snapshot is fetched as soon as more offer it than can lie. No live one is waited for. A first version asked that no cut had followed. It passed in the simulator, and changed nothing on real processes.
A member also waits only 1.5 s for the missing cut. If it was ready before the epoch ended, it cannot have voted in the next, and votes there with no wait for a stall.

**Cost.** A last cut that takes longer to arrive is given up. The validator then fetches the changes since its own snapshot. Serving an ended epoch's cuts to members would save that, but needs links between epochs.
