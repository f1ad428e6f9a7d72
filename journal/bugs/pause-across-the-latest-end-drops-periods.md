# A pause across a service's latest end drops a repeating timer's last periods

- Ids: `pause-across-the-end-drops-due-periods`
- Status: open
- Found by: a model tester
- Test: [`ServiceEndTest.norDoesOneAcrossTheLatestEnd`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)
- Exposed: a timer that sets itself again `from fuel`, if the network stands still from before its last period but one until the time in `ends by`
- Meanwhile: declare a much later `ends by`, and set the true end with `endAt`; or pay what is still due in the timer's `else`

**Seen.** In a test of [the fix for an earlier end](pause-across-the-end-drops-due-periods.md), a lease lost the periods after its first when the pause lasted until its latest end.

**Cause.** From that time on no stack pays for a timer. Otherwise timers that set each other could keep everyone's held money past the end that signers were shown.

**Fix.** None yet. A small fixed number of such timers for each service, counted in its state, would bound the delay and cover short pauses.
