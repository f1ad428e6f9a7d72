# The machine's state: terms, ropes and shared records

These are the records of rules 3. [The machine on disk](machine-on-disk.md) tells what replaced them.

## The problem

Every cut gets a state root, and a validator must be able to restart from a snapshot in the middle of a carried run. So the
machine's state has to be a set of keyed records, and a cut may only pay for the ones that it touched. Three things in the
freight workload work against that. An auction that keeps its bids sends the whole list again at each bid. Its toll is a
stack with one run of tokens for each bidder, so that is as long as the list. And a continuation is code, which one token
can park a thousand times.

## What we chose

**The state is a set of immutable terms; everything else is an index.** Channels, the timetable and the queues hold nothing
of their own. A cut keeps the terms added and the terms removed, and that one difference does three jobs: it gives the changed
records, it undoes a dry run, and restoring is adding every term again. A term made and used up within a cut is never
encoded, so a run that leaves nothing behind writes only the counters, and an idle cut writes nothing.

**Lists, sets, maps and stacks are one structure,** a height-balanced tree with 16 items to a leaf. Nodes that weigh over 256
bytes are records keyed by their hash, with reference counts that are derived and not stored. Programs, deployments and quotes
are shared the same way. A tree's shape depends on its history, so it is stored as it is, and neither results nor metering may
look at it. That is why comparisons are charged up front by weight, and not by the nodes that they visit.

| An auction that keeps 5,000 bids and their escrow (`RecordsTest`) | Records | Bytes |
|---|---|---|
| The whole state, which one record for each channel would rewrite at every bid | 1,273 | 709,823 |
| Changed by the next bid | 59 | 3,470 |
| A bid on `examples/auction.rho`, which keeps only the leader | 1.95 | |

Options that we reasoned about and did not build:

- *One record for each channel.* Simplest, and 200 times the bytes above.
- *Cons lists cut into chunks.* Canonical for each value, but `bids ++ [bid]` and a map's `set` are linear, and the kernel
  would have had to reserve for the size limit on each.
- *Report only a hash for each term, and encode on demand for snapshots.* Cheap cuts, but a 64 KiB value in a thousand
  messages costs a thousand tokens and makes a 64 MB snapshot.

## Whose tokens burn

Tokens have homes, so the order in which a hand is spent decides who gets refunds. Taking tolls from the back of the hand lets
a reply's toll take an earlier bidder's tokens. Taking everything from the front refunds the earlier bidders and makes the new
one pay its worst case. Because an activation publishes only at its end, we know all the amounts first, and share the hand out
as: steps, the spare, then the effects with the dearest last. After 40 bids every bidder holds exactly the same prepaid share.

## Leftovers without a collector

Only what a run itself parked can be on names that never escaped it, so the search at its end looks at those terms alone. Each
node of a value knows the newest run that made a name in it, and older nodes are skipped, so the search does not walk the
5,000 bids. Working through the carried case showed a hole: while a run is carried, another can take a message that holds one
of its names and keep the name elsewhere, where the search would not see it. Taking a term from an open run therefore leaves a
note of the names in it. `CarryTest` has the case.

Retiring drops what is parked when the run ends, not at once. At once, `retire() | pay!(rows)` would lose its own loop after
one row and send the rest of the money back to the bidders.

## Mistakes found

- A quote was stored inline, and its parts read off its code again on restoring. One token could put a quote of 8,000 parts in
  16 fields of a message: shared in a live machine, but rebuilt 16 times in a restored one. Found by reading. Quotes are now
  shared records.
- We assumed that the kernel's limit on nesting, 512, made recursion safe. A test on a 512 KiB stack showed that process
  patterns overflow it: each level takes six frames, and they nest without the value getting shallower. An overflow would
  depend on the JVM and so be drift. Unordered patterns now fault past 128 levels.
- A dry run under the id of a deployment that was still running replaced that run in an index, and undoing it removed the
  entry, so the next cut reported the wrong phase while a restored copy reported the right one. The ledger's tests found it.
  Launching now checks the id before it changes anything.

## Speed

A bid on one of 500 auctions takes 8 to 14 µs of CPU, records included, and allocates 9.8 KB
(`Measurements bids`, serial collector, on a 32-core AMD EPYC host under a load of 50 from other work). We had aimed for a few
µs. The wrong guess was that interpreting would matter: in a profile of the freight workload it is 14% of the machine's time,
against 27% for finding partners on channels, 25% for the records and 12% for launching. No line takes over 6%, and the top ones
are first touches of cold objects. Flattening the channel table and trimming allocation (10.7 KB to 9.8 KB) made no difference
that we could tell from that host's noise. Compiling terms to closures could save little; fewer objects for each term might.
