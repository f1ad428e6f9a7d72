# While liars keep the queue long, a large honest block may never fit a cut

- Ids: none
- Status: fixed
- Found by: a model that did not write the code, by reading
- Test: [`UnrunTest.aLaneThatOwesNothingGetsALargeBlockInWhileOthersKeepThePoolFull`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java)

**Cause.** With 300 lanes, `Allowance` gives each a share of 27 KiB, and `OwnLane` makes blocks of up to 704 KiB. The lane waits, and the leader is excused.

**Fix.** For each cut, a leader has 4 MiB more room for one block: the one that has waited longest, of the lanes that owe nothing. No other block can use that room. Voters' limits are unchanged, and so is the bound on the queue.

**Rejected.** That room for every lane that owes nothing: 99 liars would fill it. Payloads no larger than a share: one deployment or change of committee can be larger.

**What remains.** A lane cannot see whose block is the oldest. So a leader that keeps the queue full can keep out blocks above a share until its term ends.
