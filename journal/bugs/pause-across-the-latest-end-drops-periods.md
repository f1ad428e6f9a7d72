# A pause across a service's latest end drops a repeating timer's last periods

- Ids: `pause-across-the-end-drops-due-periods`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceEndTest.norDoesOneAcrossTheLatestEnd`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** In a test of [the fix for an earlier end](pause-across-the-end-drops-due-periods.md), a lease lost the periods after its first when the pause lasted until its latest end.

**Cause.** From that time on no stack paid for a timer, for fear that timers which set each other would keep everyone's held money past the end that signers were shown.

**Fix.** That condition is gone under rules 7. Every timer is filed later than the one that set it, and one that is filed at the end sets no more. So the chain ends, after the turns that it would have had with no pause.
We had planned a fixed number of late turns, which would have dropped periods after any longer pause.

**Cost.** `on end` waits for those turns, each of which is paid for. It always waited for timers that were set beforehand, however many.
