# One liar can make a reader skip an archive that is crowded, or hold up one that starts below what is kept

- Ids: none
- Status: open
- Found by: a model developer, by reading, while mending [a related find](crowded-archive-is-skipped.md)
- Test: none yet
- Exposed: readers of history that only one archive has, while a validator lies
- Meanwhile: read old history from an archive that you trust, with `--validator`. Start a follower at a height that validators keep

**How it would show.** Neither was run.

- A liar plays an archive with nothing to show, just when the true one answers `busy` or times out. Its empty page is believed, and the reader misses those receipts. The same holds for an archive with over eight gaps in a row and nothing for the reader between them.
- A liar stays `busy`. A follower that starts below what any honest validator keeps then gets `not-ready` for good, in place of `pruned`. It loses nothing.

**Cause.** A client cannot tell a crowded archive from a liar who acts one, and nothing proves that a page leaves no receipt out.

**What would fix it.** `/v1/cuts` does prove that, at the price of reading every receipt. It was not tried for these pages.
