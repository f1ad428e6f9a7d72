# One answer to "who has this height?"

## The problem

About 150 bugs are of one kind: history is skipped, lost or called `pruned`, because someone took silence or an error for a denial. Four parts each had a rule of their own for that: the backfill of receipts, the filler of cuts, and the two clients.

## The rule

Each turns what a node last said into one of four words: has, not yet, no word, or gone. `Keeping.of` makes one answer of them, and TypeScript has a copy. A height is gone only if enough say so, every named keeper does, and no one may yet serve it.
All four run `vectors/keeping.txt`, the clients through whole reads. They differ only in this:

| | Named | Enough | "Not yet" holds |
|---|---|---|---|
| Receipts | For an archive, every member | A quorum, of whom over a third once had it | While it is linked. Once enough have denied, for two rounds |
| Cuts | An archive's sources | A quorum of members, or one source | Ten minutes. For one that has never answered, 30 s |
| Clients | Followers, and for a forward read every member that is down | Over a third | Until the read's patience ends. It then fails, and skips nothing |

A node must end its wait, or one liar could keep it from being ready for good. A client can give the question back to its caller.

## What the table found

The clients and the backfill passed as they were. The filler of cuts did not: it gave a gap up after 30 s though no one had answered at all, and took a false page for a denial. That would have made a new disk ready without its cuts whenever the others' APIs were out of reach. It now waits, and says for what.
A node also called an intent `pruned` while it was still fetching the cut. It now says `not-ready`.

## What was left

- A page of the feed still says only that its server lacks a cut, though the server may be fetching it. "Not yet" would make members wait for each other, and stall a follower that should move on. Whoever is denied asks again later.
- The two bugs in which a liar says "not yet" for ever stay: [to a client](bugs/busy-liar-hides-pruned.md) and [to a validator](bugs/liar-plays-the-slow-holder.md). Their tests ask for the opposite of the row `none | not-yet 5*gone`. Waiting only for named keepers would pass them, and would skip an unnamed archive in silence, which two fixed bugs forbid.
