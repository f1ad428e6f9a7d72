# A deadline beat a queued call that did not import its contract

- Ids: none
- Status: fixed
- Found by: a model, reading `Deadlines`
- Test: [`QueuedWaysTest`](../../ledger/state/src/test/java/tollgate/state/QueuedWaysTest.java)

**Seen.** A short call was final 5 s before an escrow's deadline, and was queued behind 4,500 others. If it came by `@"confirm"` or through a plain forwarder, the deadline fired first. A late call through a forwarder also set the deadline off ahead of a queued call that did import the escrow. And a deadline that an upgrade had set beat a queued call that imported the first version.

**Cause.** [A queued call](../binding-finality.md) held only its imports and the services behind them, and only calls to those waited behind it.

**Fix (rules 8).** `Leads` follows a call's literal open names, upgrades, and the imports and open names of contracts that pass calls on. A forwarder's imports are read from its stored intent. What it finds is stored with the queued call, beside the services, and is held in the same way. So a stranger holds a deadline only while their call is queued and not blocked, as by importing.
A later call is searched only while something is queued and a plain timer is overdue. With an empty queue there is no search.

**Limits.** One search makes 256 look-ups and finds 16 contracts at most. A cut has about a million ticks for the calls that it queues, and as much for later calls. The load that ends a ration may overrun it. The effect on the rate under overload was not measured.

| Option | Verdict |
|---|---|
| Count what the search cannot finish as found, as `OpenWays` does | It would have to hold every timer, and any stranger could bring that about |
| Hold the open name, and have each timer look at its program's names | It needs no search, but misses every forwarder |
| Store with each forwarder where it leads | Open names' listeners change, and older forwarders have no such record |

Only the search was built. The others were judged by reading.

**Left.** [What the search does not find](deadline-beats-endless-call.md). A stranger who fills the cuts can also spend the ration, and a call then holds only its imports and their services, as before.
