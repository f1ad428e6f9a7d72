# One fetcher

## The problem

Four classes fetched from peers: cuts and blocks, snapshots, old receipts, and old certificates. Each had its own book of who owed what, its own timeouts, and its own idea of a
slow server. Snapshots replaced a server at random after 2 s, and had a second rule for the pace. Receipts rested a server for the time that it had wasted. Certificates went round
eight peers whether or not they answered. [slow-snapshots.md](slow-snapshots.md) shows how often a fix to one had to be found again for the next.

## The choice

`host.Fetcher` keeps the book and picks the server. Its user says what is wanted, who may have it, how long to wait, and how to ask. Of the three rules for slow servers it keeps the
receipts': *a server rests for the time that it wasted, once for each member*. That is the only one with a bound that does not depend on how a liar behaves.

Two things had to change for the one rule to serve snapshots too.

- **The first 250 ms are free.** A chunk of changes can be two bytes, so by its size alone every answer would be late, everyone would always be resting, and the turn would wander over all four regions.
- **Only eight near peers come first,** and the rest are shuffled. With the whole home region first, 75 liars who drip could be met eight at a time.

All the stories of slow and lying servers passed unchanged.

## What went wrong

The first version drew one near and one far peer for each tick, for cuts as well as blocks, since blocks share a frame that way. A test of silent leaders failed. Over 40 seeds of 40 validators with a third
silent, the time until receipts resumed:

| | Mean | Worst |
|---|---|---|
| Before | 1,812 ms | 2,170 |
| One draw for each tick | 1,867 | 3,290 |
| One draw for each cut, as before | 1,822 | 2,130 |

A chain of missing cuts is fetched from several ends at once, and any answer fills all below it. With one draw, one silent peer stalled every end.

## What was left apart

Serving is still in three places, since what a request costs differs: the librarian for blocks, and `Peers.serve` for history and for snapshots. Cuts and blocks name their own server for each attempt,
since for the first 100 ms only the leader is sure to have them, so the resting rule does nothing for them.
