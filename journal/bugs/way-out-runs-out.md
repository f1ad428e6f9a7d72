# A full ledger locks a safe that needs many votes, and ways out are not paid for

- Ids: K10, `K10-full-ledger-locks-a-safe`, `unpaid-ways-out-fill-the-ledger`
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`FullLedgerTest.norOneThatNeedsSixVotes`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java), [`FullLedgerTest.aWayOutIsRefilledByWhatItsContractFrees`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java), [`FullLedgerTest.aDeployerCanBuyALargerOneAndGetsItsDepositBack`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java)

**Seen.** In a ledger that a stranger had filled, a safe took four of its six votes, and its pot stayed locked. Small programs that publish a name filled a ledger for 14% of the supply, and not 32%.

**Cause.** Each such program reserved 2 KiB as its way out. That had no deposit, and was never refilled.

**Fix,** under rules 9.

- A way out is part of its program's deposit, and comes back with it.
- It is 768 bytes for each message that the program's joins may keep waiting, and 2 KiB at least. A parameter `wayOutBytes` adds to that.
- It is refilled: first from what its contract frees in a full ledger, and then from any room that a cut leaves free.

**Cost.** A plain program that publishes a name puts up at least 8 units more.

**Left.** A contract that must store more than its way out before it can pay still waits for room. No one can add to a way out later. Contracts of rules 8 keep their unpaid 2 KiB, and older ones have none.
