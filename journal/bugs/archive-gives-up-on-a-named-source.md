# A rebuilt archive says ready without its cuts once the other has been silent for 30 s

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`LastCopyTest.aNamedSourceIsAwaitedUntilItHasAnsweredOnceForEachGap`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Cause.** `Holders` waited 30 s for any silent source. An operator who trusted `ready` could then replace the only copy.

**Fix.** A source that the config names is awaited until it answers. Gaps that were given up are noted on the disk, so that a later restart does not wait for them again.

**Cost.** While a named source is down, an archive with a new gap is not ready.

The script of [another find](fetched-cuts-never-written.md) relies on this bug: it waits for a new archive to be `ready` while its named source, which has the only copy, is down. It must wait for `filling` there. `LastCopyTest.cutsThatFillPartOfAGapOutliveAPowerCut` checks the same loss.
A model that did not write this fix agreed: the archive cannot tell that state from the one of this bug, so no timeout can pass that script and keep the only copy safe.
