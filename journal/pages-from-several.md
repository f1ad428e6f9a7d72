# Pages of history from several validators

A receipt proves itself, but nothing proves that a page leaves none out: receipts are ordered by cut, and not by purse. `/v1/cuts` does prove it, at the price of every receipt of the network.

## What we chose

A client asks k validators for the same page. Each answer has true receipts, and a cursor that claims how far it searched. The merged page goes to the k-th furthest cursor, and has every receipt up to there that anyone showed.

| A liar | Gains nothing, since |
|---|---|
| leaves a receipt out | an honest witness searched that far, and showed it |
| gives a cursor that is far ahead | the page ends at the k-th furthest |
| gives one that is behind | the client asks more, up to 2k − 1, while any answer reaches further with something to show |
| repeats a receipt under another cursor | the index is worked out from the Merkle path |

k is over a third of the committee, and at most 3. A third of 300 would have 40,000 followers keep four million requests waiting. So a page can lack a receipt if three validators that a client
picked at random all lie; it can never have one twice.

A path that starts to the left lies in a full tree, and gives the index by itself. One that starts to the right needs the number of receipts in the cut, which is the difference between two checkpoints' counts.
The earlier one costs a request but no pairing, since its hash is in the later one.

Two stale validators would bear each other out, and a page of 0.4.0 does not say how old it is. So each witness is first asked for its status. A liar can lie there too, but only the honest witness's answer matters.

## Where others have pruned

An archive may be the only witness, and a liar can play one. So fewer than k are never believed. Once k validators have said `pruned`, whoever gave a page must prove it: the client reads `/v1/cuts` over the page's heights,
and a receipt about the subject that the page lacks makes it a false answer. The receipts still come from the page, since a proof that was cut out of the cuts would carry up to 1,000 checkpoints.

| So that | |
|---|---|
| A read ends in time | The page is cut short where the proof has got to after a second. If the page took longer to get, the proof does too, up to 5 s |
| A liar cannot make a reader crawl | The furthest proved page is taken, and a page ends at a receipt or a height. k unproved pages that differ are taken only if they agree on a receipt or 1,000 heights |
| Many followers do not crowd the archive | A client asks each validator for one page of cuts at a time, and remembers whom the last 40,000 or so receipts were about |
| It works on a thin link | It asks for 16 cuts at first, for twice as many after a quick answer, and for one after a time-out |
| It works going back | Large cuts end an answer early, at the wrong end. The client then asks for fewer |

[Taking one archive's word](bugs/liar-passes-a-crowded-archive.md) was far quicker, and took four fixes without becoming safe. `PageTallyTest` tries 20,000 random mixes of pruning, silence and lies.

## Many followers in one process

A poll at k validators every 10 s is too dear for thousands of followers in TypeScript: [it starved their process](bugs/ts-followers-starve-backend.md). So 128 poll at a time, in turn, and the others listen to one validator's
server-sent events. Nothing is taken from that stream. It only sends its follower to the front, for a page that is merged as any other. A process with few followers opens no stream.

| Option | Why not |
|---|---|
| Only bound the polls | With 8,000 followers every receipt would wait for minutes |
| k streams for each follower | 16,000 to 24,000 connections for 8,000 followers, where 0.4.0 had 8,000 |
| One reader of `/v1/cuts` for all of them | It proves completeness, but decodes every receipt of the network, and anyone can make those large |
| A request for many subjects | Validators of 0.4.0 have none, so the rest would be needed too |

## What we did not do

- **Take two witnesses' word for a cursor,** and save the checkpoint. Then a repeat would be as likely as a gap, and a client that is held to one validator would have no guard.
