# A caller who only reads is left holding the deposit for another's state

- Ids: `ledger/reader-pays-for-state`
- Status: fixed
- Found by: a model tester
- Test: [`DepositTest.aReaderWhoseRunSpansCutsLeavesTheStateItsDepositors`](../../ledger/state/src/test/java/tollgate/state/DepositTest.java)

**How it showed.** After 30,000 reads the reader had 81 tokens held, and the owner was refunded as many.

**Cause.** A cut that ended between taking state and putting it back merged the deposit that came free into the run's own, and forgot its channel.

**Fix (rules 5).** While such tokens lie with a run or a task, they carry their channel's mark in the field for a pool's owner, which a deposit does not use. The next cut sorts them out again.
No stored form changes. [A run that holds many at once](reader-pays-for-wide-state.md) needed more.

**Cost.** 16 ticks for each depositor, at a cut's end and again at the next one's start.

**Rejected.** Charging a task by the channels of the messages that it holds misses state that travels through a private contract.
