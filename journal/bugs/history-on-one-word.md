# One lying or stale validator could repeat or hide receipts in a history or stream

- Ids: `clients/events-replayed`, `clients/cursor-poisoned`, `clients/events-stuck-on-stale`, `clients/events-hang-on-paused`, `clients/ts-stream-stuck-on-large-receipt`, `clients/history-hole-on-stale`, `clients/events-replays-from-stale`, `operator/left-validator-hides-history`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

One payment was delivered three times, each "verified". One false cursor left a follower deaf for good. A cut-off or departed validator gave an old or holed history as whole, and kept a stream with heartbeats.
A TypeScript stream ignored its abort signal after a collection, and could not get past an event of 16 million characters.

**Cause.** A page was one validator's word, and so were its cursors. Node.js 20 and 22 lose a request's signal if it has `redirect: "error"`.

**Fix.** [Pages come from several validators](../pages-from-several.md), each of which must say that it is current, and a cursor is checked against its Merkle path. TypeScript follows by binary pages, as Java does, and passes `redirect: "manual"`.
`tollgate events` outlasts a stall, and says that it is not current meanwhile.

**Cost.** Two or three times the requests, and a status before each. A stalled network gives `not-ready` for a first page.

**What failed.** The plan was to read the index off the path. But an odd receipt moves up the tree unpaired, so the path "right" is index 1, 2, 4 or 8, and a checkpoint counts all receipts so far, not its cut's.
The first version also reported one liar's `pruned` if the others were stale, which would have made a follower skip ahead. That now takes over a third.
