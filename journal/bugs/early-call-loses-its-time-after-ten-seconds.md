# A call to a queued service loses its time after 10 s

- Ids: none
- Status: fixed
- Found by: a model developer, with the audit on a ledger of tiny cuts
- Test: [`WaitingTest.aCallKeepsItsTimeHoweverLongItsServiceIsQueued`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** An auction's opening was queued for over 10 s. Bids that were final a second after it were refused as retired, and a later bid won.

**Cause.** A call must wait a cut after its service is born. So that a chain of such steps holds no line for long, it kept its place for only 10 s.

**Fix.** One that stands only in that service's line holds no one else up, and keeps its place however long it waits.

**Left.** The limit still holds for a call that reaches other contracts too.
