# Held heights: all pages of a read from one state

## The problem

[Sums over pages were wrong under writes](bugs/pages-of-different-heights.md). A view of the store at one height already existed, for snapshots. The hard part is that rows have no proof, so a client believes a page only when several validators give it, and it fails over. All of them must hold the *same* height, and they do not talk about reads.

## Options

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Each validator holds the height of its first page | Under load no two are at the same height |
| The client names a height in the future | It must guess the rate of cuts, and strangers could make the store copy its pages at every cut |
| Always hold a view every few seconds | Every network pays for the copying, and a read after a write waits for the next view |
| Keep the old value of every record for a minute | It is on the path of every write, and gives no proofs of assets |
| Hold whenever a page has `more` | Reading the best ten of an order book would wait for a hold each time |
| **Hold marks, on request** | |

A mark is the first cut in each half second of the cuts' own time, so all validators agree on which cuts are marks. A request holds the present cut if it is one, and the next two. A client tells every validator, and takes the height that enough of them name. One that was asked just before a mark also has the mark after it. A hold waits half a second at most, plus a cut, and a read that fits in one page takes none.

Measured on four validators, with the load and the reader, all on three cores. A table of 10,000 rows was read beside 20 to 30 writes a second to it, and in the second run beside 300 other deployments a second:

| Run | Right sums at a held height | Time for the table | Right sums, each page at the newest height |
|---|---|---|---|
| First | 20 of 20 | 0.8 to 1.9 s | 0 of 5 |
| Second | 20 of 20 | 1.2 to 2.9 s | 1 of 5 |

How long a hold lasts at a network's full rate was not measured.

## Memory

The first plan was four views at most. Then five readers who each want a fresh height would push each other out, even on an idle network, where a view costs nothing. So views are bounded by what they cost. The tree counts each replaced node once, under the range of views that saw it, and holds may take a quarter of the store's cache. The least recently used goes first, and the two that were last read go last.

A held view leaves out the purses. Payments change most pages of purses within seconds, which would end every long read of a table on a busy network. So balances of the token refuse `height`. Each is certified with its own.

A hold does not keep the state's log from being freed. A read that meets a freed part gets `height-gone`.

Held reads run between cuts, within the share of time that all reads have. The worker for slow disk work would have spared that thread, but a page would wait there behind snapshots.

## Clients

`height-gone` is a reason under `expired`, since clients of 0.7.0 reject unknown codes, and `pruned` and `unknown` start a search for an archive. It is not counted as a denial: two validators that lack a height say nothing about the other two. Validators of 0.7.0 ignore `height`, so clients compare each answer's.

A contract's cursor is opaque, so the libraries put the height in it, and old loops became right unchanged. The API's own cursor stays bare, since old and new validators must give the same one. A table's `after` is a key, which has no room for a height. A client could remember the keys that it has handed out, but two readers of one table would be confused. So the libraries refuse `after` without a height.
