# At full load, a change of committee makes the furthest region wait over 2 s

- Ids: none
- Status: open
- Found by: a model, on 300 real validators at 10,000 a second
- Test: [`HandoverTest.atFullLoadNoSecondsP99IsOverTwoSeconds`](../../network/consensus/src/test/java/tollgate/consensus/HandoverTest.java) is expected to fail
- Exposed: the slowest 1% of one second's deployments, far from the leaders
- Meanwhile: change the committee outside the peak

**How it shows.** That second's p99 was 2,171 and 2,158 ms at the two generators in asia, and 1,628 to 1,743 at the other six. The target is 2,000, and 0.8.0 had 7,965.

**Cause.** A deployment that just misses the last cut waits until that is certified, and is then sent again, behind all that has waited. So it goes the whole way twice, and asia's usual p99 is 750 to 900 ms. The move between took a median of 61 ms. [The journal](../a-handover-under-load.md#left) says what would shorten it.

In the test the slowest wait at doors that move late, which real clients leave.
