# The brake keeps a lying leader from being replaced

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model tester, on four real validators
- Test: [`BrakeTest`](../../network/consensus/src/test/java/tollgate/consensus/BrakeTest.java)

**How it showed.** A leader filled its cuts with blocks that are dear to check, and left out every other lane. No payment got a receipt for as long as the test ran.

**Cause.** While the brake was on, all the leader's clocks were set back to the start of its term, and the leader decides when the brake is on. It could hold the ledger's time back in the same way.

**Fix.** The brake stops the deadlines and never sets them back, and a leader answers for each final cut as of the moment when it made it. The argument is in [`LeadersTime`](../../network/consensus/src/main/java/tollgate/consensus/LeadersTime.java). A leader that leaves blocks out is now skipped even under the brake.
Voters also [count signatures](../sharing-by-cost.md) in what they let a leader order, so this liar loses its term sooner still.

How long the simulated liar keeps its term, by the time that one of its cuts takes. Before, it still led after 20 s in every case.

| It | 400 ms | 630 ms | 900 ms |
|---|---|---|---|
| leaves the others out, with cuts that are dear by their signatures | 1.5 s | 1.3 | 1.0 |
| leaves them out, with cuts that are dear for a reason that no one counts | 7.5 | 5.4 | 7.3 |
| holds time back, with such cuts | 8.7 | 5.5 | not run |

**Rejected.** Only pausing the clocks: the leader decides how little time is left between pauses. Counting all the time: an honest leader's cuts become final long after it made them, and would seem to leave out later blocks. A fixed number of cuts: the usual wait is 30 of them, which is 19 s at 630 ms.

**A wrong first try** allowed every kind of skip under the brake. With two of four validators slow, 20 terms then passed where 5 had, and a quarter fewer payments were served, since each new leader opens with empty cuts.

**Left.** It [can still take over 5 s](slow-cuts-put-off-a-skip.md).
