# The merge rule

## The problem

Two deployments may each fit a purse and overdraw it together. A cut can hold 300 blocks of 2,000, and the rule must judge it
in 500 ms on one core (goal 150), with no code run.

All figures here are from `tollgate bench merge` on a 32-core virtual machine that other builds were using, at load averages from 3 to
over 100. The same code gave medians from 327 to 669 ms, and 979 ms during the worst spike, so only large differences mean anything. The cut has
600,000 claims on 456,000 of 2 million purses (Zipf 0.8); 4.6% do not fit and 2% are duplicates.

## Options

| Blocks of 2,000 | 10 | 30 | 100 | 300 |
|---|---|---|---|---|
| Re-execute each candidate merge (debits only) | 28 ms | 151 | 1,429 | 14,527 |
| Compare blocks in pairs (overlaps only) | 4 | 42 | 578 | 5,228 |
| The obvious sequential walk, with `HashMap`s | | | | 2,560 to 4,240 |
| **Add demands per purse, walk the contended** | 16 | 36 | 146 | **327** |

The baselines do only their quadratic part, and the pairwise one reads no balance, which is why it wins on a small cut.
The sequential walk is linear too. What the rule gains over it is flat arrays and one read of each balance, not the shortcut for
uncontended purses: the whole walk is 7% of the time.

## A wrong guess: that it would be bound by instructions

The estimate was 200 to 300 ns a claim. The first version ("Add bench merge and bench check", 2cdbb7f) took 490 to 815 ms. A small C
program showed why: past the 1 MiB second-level cache a dependent load costs 165 to 295 ns on this machine, and an independent one
in a tight loop 3 to 11 ns.

| Attempt | Result |
|---|---|
| Touch the next 32 claims' table cells, hashing each key in the same loop | 500 to 600 ms: too many instructions between loads to overlap them |
| Collect the addresses first, then load them in a loop that does nothing else; find judged ids by array, not `HashMap<Long>` (b5cf47b) | 400 to 455 ms |
| A search of leaves without branches; hashing purse keys without garbage | No gain in three side-by-side runs, so not kept |

What is left is diffuse: 42% reads balances from the Merkle tree (a quarter of that hashes addresses), and 47% numbers ids and purses. That was 0.1.0.

## A second try at the goal

Figures are the least CPU time of 15 merges of one cut, with the versions side by side on a busy machine.

| Attempt | Result |
|---|---|
| Number a batch of keys at once, so that each is hashed once where it was two or three times, and its key is fetched only if its cell matches (7b35116) | Numbering 167 to 144 ms |
| Read a level of the tree into a flat table, as wide as there are purses to find, and start every path there (24406e2). Walking down had been half of the reading | Balances 133 to 101 ms |
| No fetching ahead for judged ids, which would have removed `Prefetch` | 10 to 18 ms slower, so not kept |
| Transparent huge pages | Nothing in one pair of runs, a fifth in another. Validators did not use them then. Now they and the benchmark do |

On an idle machine, in turn, `bench merge` gave **336, 303 and 279 ms** against 346, 392 and 371 for 0.1.0, with the same rulings. The goal of 150 is still missed by a factor of two.

No part is now over a fifth of the time: about 40 ms fetch leaves, 30 hash addresses, 13 search leaves, 55 fill the two tables, 25 look for judged ids, 33 fetch the claims themselves,
and 23 walk. So we were wrong to think that a flat index of balances would reach the goal: numbering and the walk take 165 ms with no balance read at all. That index would
also cost 30 MB or more in every validator, for a cut 15,000 times larger than those at the peak.

## Decisions in the rule

- **Outstanding reserves are this cut's and those of running deployments, not escrow.** Counting parked tokens would keep an overdraft
  waiting until its window closed. As it is, a plain overdraft waits one cut, and an audit can justify a refusal from the cut's opening balance.
- **Forgetting ids.** If an expired deployment always got an `expired` receipt, a copy sent after its id was pruned would contradict its
  `executed` one. So that receipt is given only for 10 s, ids are kept through those 10 s, and later copies are dropped before the merge. An id covers its window, so ids are
  shelved by closing time and a shelf is dropped whole: no deletion from a hash table, and one record per shelf per cut under the state root in place of a Merkle path per id.
- **Waiting is free, so it is bounded twice.** Anyone can pin a deployment that never comes. Such claims have their own half of the queue and cannot crowd out those that wait
  for funds. Reading the first version as an attacker would showed a second hole: 4,096 waiting claims with 32 purses and 32 imports each would be looked up again in every cut, each missing
  import on up to 150 shelves. Lookups now take room in the queue, and the shelves are searched after 1, 2, 4, 8… cuts (9845e63).
- **No room to wait is no verdict.** A full half used to refuse an honest call that overtook its publisher, and an overload run seems to have met that with no flood at all (`peers.md`).
  Our first fix ranked all waiters by payer and age and refused the losers, and taught the audit to accept that (f466aa5). It still ended honest bids, so both parts were undone.
  A newcomer with no room is now dropped unjudged and comes again. Those that wait already stay, since no lane would bring them back, and the second half is for payers with nothing waiting.
- **A held place gives way to a full queue.** At 21,000 a second, audits of four runs in eight found 29 to 86 refusals unjustified. One large demand held its place
  on a hot purse, more than 256 small ones queued behind it, and the rest were refused for good although the purse could pay. The audit was right. Leaving them unjudged would not
  do for those that wait already, since no lane brings them back. Holding a place only guards against starving, so under the second rules they are accepted.
- **A full program table evicts nothing.** With least-recently-used eviction, 64 large programs would flush the ones in use, and each deployment sent by hash would lose a round.

## Do the tests notice?

Each of these planted bugs failed a test: ids pruned without the 10 s; no holding of places; a purse taken as uncontended when one token short; the delayed queue restored
out of order; a node freed while a view could see it.
