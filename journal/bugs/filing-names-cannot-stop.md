# Filing the names of over a thousand deployments takes a cut past its limit

- Ids: N41, K45
- Status: open
- Found by: earlier reviews by models, and a model developer
- Test: [`HeavyTermsTest.aListOfManyOwnersNamesKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)
- Exposed: everyone's long runs and timers wait, for up to seconds, while someone moves such lists
- Meanwhile: keep one message for each name; the work is counted and bounded, and loses nothing

Each name in a term is filed in its owner's table, for the collector. A list of 1,600 names whose owners each have a page of 16 KB makes a cut of 16 million ticks, where the limit is 8 million.
The machine's part of it took 38 ms. A term can name 2,600 owners. One activation could take 17 terms, which [ran a validator out of heap](many-owners-fill-heap.md). It now has two terms' worth, or about 55 million ticks by that rate. Waits for the disk, and the balances of an isolated deployment's 32-byte arguments, cannot stop either.

**What failed.** We built one table for all names, apart from their owners' terms. The test's dearest cut fell from 16 to 4.5 million ticks, which beats our guess of under a factor of three. But owners can pad that table too: 2,048 with 60 mentions each took 6.2 million. By that rate the 5,300 that one activation may have take 16 million, so filing must still be able to stop. Stored names would also need moving at the switch. Without that, two cases of `CollectorTest` that switch rules lost live calls. It was left out.

**Why it stays.** The designs below were worked out on paper only, so a fix is not shown to be impossible. Each either changes what the collector may drop, where a slip loses tokens, or breaks programs that work. The bug costs only time.

| Considered | Why not |
|---|---|
| Filing over several cuts | Until a term is filed the collector may drop what it holds, so one user could keep the collector waiting for everyone |
| Filing from a queue, with the collector checking each drop against it | A taken term's names are unfiled before its successor's are filed, so each drop must read every queued term, and a slip drops live state. That risks tokens to save tenths of a second |
| Fewer owners in a term | It would break lists that work today, and bring [N15](large-programs-fill-a-list.md) back |
