# One height's lost receipts stop `replay` and other archives for ever, though every cut is there

- Ids: `followers/lost-receipt-blocks-all-later-cuts`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LastCopyTest.theCutsAboveManyLostReceiptsAreStillFetched`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Steps.** Validators have pruned their old receipts. One bit goes bad in an archive's receipts, at height 64. It is ready, with `gaps` 64–64 and no `cutGaps`. Run `replay` from it, and start a second archive with it as the only source.

**Expected.** Both get through. All cuts are whole, and the heights on both sides have certificates.

**Seen.** `replay` exits 1: "no source gave the cut at height 33". The second archive stays `catching-up` at height 32, and never takes a snapshot. Any gap of 32 heights, such as a lost history file, must hit a page's end so.

**Cause** in 0.6.0 (by reading). network/validator/src/main/java/tollgate/validator/feed/Feeder.java:233–240. If history cannot prove a page's last height, it answers `empty`, meaning "nothing yet". It never shortens the page, or says `gone`. Feed.java:307 and GapFiller.java:85 move on only at `gone`, so the gap filler never reaches the later cuts either.

**Fix.** Lost receipts no longer stop the fetching of later cuts.

**Cost.** A page that would end in a gap is shorter, and its source searches for the highest height that it can prove. That was not timed.
