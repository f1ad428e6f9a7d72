# Cuts that fill only part of a gap are never written, so a restart loses them

- Ids: `followers/fetched-cuts-never-written`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LastCopyTest.cutsThatFillPartOfAGapOutliveAPowerCut`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Steps.** An archive dies. A new one starts minutes later, with `cutGaps` from height 1. The old one is brought back as its source. The new one fetches the old one's cuts, takes them off its `cutGaps`, and serves them. After its next snapshot, retire the old one, and restart the new one with SIGTERM.

**Expected.** It still has those cuts.

**Seen.** `cutGaps` goes from 90–391 back to 1–391. No file ever held them. An operator who trusted the status has deleted the last copy. Up to 1,023 cuts or 256 KiB are lost so, however long ago they were fetched.

**Cause** in 0.6.0 (by reading; the missing file was seen). In network/validator/src/main/java/tollgate/validator/feed/CutLog.java, `fill` seals the `filling` writer only on reaching a gap's top (line 89), and `sync` syncs only `top` (line 126). The tail of a partial fill stays in `filling.unwritten` for ever, while the gap has already shrunk.

**Fix.** Fetched cuts are durable before they count.

**Cost.** One sync for each fetched page.

**The find's script** gives no answer, because its set-up needs two other losses that are now fixed. It waits for a validator to [prune what a dead archive lacks](lone-archive-loses-cuts.md).
Both it and its control then wait for an archive to [say `ready` while the only copy is down](archive-gives-up-on-a-named-source.md).
The test is stricter: it cuts the power where the script sends SIGTERM, and demands the same gaps where the script asks only for the first cut.
