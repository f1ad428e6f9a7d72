# A payment is refused in the cut that runs the one which funds it

- Ids: `chain-of-payments-is-refused`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`EarmarksTest.andForWhatThatOnePaysOn`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A paid B through a flooded service, then B paid C, and then C paid D. C's payment was refused in the cut that ran B's.

**Cause.** [An overdraft waited](queue-refuses-what-a-refund-would-fund.md) only for those with a place, and B's had none.

**Fix.** A cut refuses nothing for funds that is later than a waiting deployment which it has accepted.

**Rejected.** Waiting for all that wait. Overdrafts would then leave one cut's worth a cut, and a stranger's unknown import would hold them all for 30 s.

**Left.** If B's takes a new place in a long line, it counts as later than C's.
