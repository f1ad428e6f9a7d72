# The explorer and the freight board said too little in a stall, and forgot their place

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.7.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts), [`client.test.ts`](../../network/api/src/test/browser/client.test.ts). Each case failed there before its fix

| Seen | Cause | Fix |
|---|---|---|
| A follower's overview said "ready" with a validator down, and "behind, or the network is stalled" with two | A follower has no links to validators | It repeats its source's `unlinked`, as it did `spares`. Our first try asked only the source that feeds it, and in a stall none does. It now asks them in turn, and then takes only a validator's word |
| After a reload, Back gave the first 25 rows | The places were only in the page's memory | They are saved in the tab's storage as it leaves |
| In a stall the board showed only "Sending…", and "Loading…" after a reload | The client waits in silence | After 3 s the board says that it waits for the network, and that the call is saved |
| A route of 64 letters widened the board on a phone | Only addresses could break | Any text can |
| A label's history mixed two auctions | Before rules 8 a label could be used again | What came before the present contract has a table of its own. The test makes that history up, since rules 8 cannot |
| Events showed addresses in hexadecimal | An event has no types, and a hash is 32 bytes too | Bytes are shown as an address if the same receipt has them as a purse, a topic or a publisher |
| Terms showed times as milliseconds | No type says that a number is a time | An `Int` of 13 digits is shown both ways, and a notice in days, hours, minutes or seconds |

**What remains.** An address that only an event's value names stays in hexadecimal. The explorer lists a service's types as the ledger has them, so an enumeration is `String<24>` there, beside the source that names it: a node never compiles a source.
