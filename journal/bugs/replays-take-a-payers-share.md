# A liar's replays took other payers' shares of a cut

- Ids: `consensus/liar-replays-shut-payers-out`
- Status: fixed
- Found by: a model tester
- Test: [`CutSharesTest.aLaneOfReplaysAndEmptyKeysCrowdsNoOtherLaneOut`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java)

**Seen.** Each cut with the liar's block dropped the new payments of 500 chosen users.

**Cause.** A full cut was shared by payer, and stale copies and empty keys counted.

**Fix.** Under rules 7 stale, early and judged entries claim nothing. Lanes share half of the room, for programs too, and payers the rest. Sharing all of it by lane would leave a busy honest lane a small part whenever one payer floods the others.

**Cost.** A cut that holds too much sorts its entries once, and looks each id up twice.
