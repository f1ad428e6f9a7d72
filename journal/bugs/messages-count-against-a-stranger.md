# A timer's message counted against a purse that had not chosen it

- Ids: `kernel/stranger-blocks-a-purse`, `plain/buyer-voids-a-timers-send`
- Status: fixed
- Found by: a model tester
- Test: [`CutSharesTest.aTimersMessageDoesNotCountAgainstTheHomeOfItsFuel`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java), [`CutSharesTest.aBuyerWhoIsBehindVoidsNoSend`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java)

**Seen.** A stranger started a long run in another purse's name, whose transfers then expired. A buyer with a backlog made a timer's send take its `else`, and was refunded.

**Cause.** A message's run was its payer's, and failed if that payer was behind. Any code can choose a timer's payer.

**Fix.** Under rules 7 the message of a timer, an upgrade or an end counts against its service. A backlog of prompt runs makes that service's turn wait, and the send fails only at the limit on long runs. Failing it on the service's backlog would have let any caller void it again. A signed call whose payer is behind aborts whole, since the payer could choose the `else` there too.

**Cost.** 32 bytes in the record of such a run. A service that sends much has later timers.
