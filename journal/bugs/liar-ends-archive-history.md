# One liar hid all that only the archive keeps

- Ids: `users/liar-ends-archive-history`
- Status: fixed
- Found by: a model tester
- Test: [`PageTallyTest`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`HistoryTest.oneLiarHidesNothingThatTheOneArchiveHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.aLiarWhoPlaysTheArchiveSkipsNothingThatOthersKeep`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "one liar hides nothing that the one archive has" and the next

**How it showed.** A liar answered an empty page where it should have said `pruned`. A history then ended without the archive's 120 payments, and a stream went round for ever with no warning.

**Cause.** With two pages and no third to ask, the one that reached less far was taken, and a page that had not moved seemed the last.

**The same rule had a second hole,** found by reading. With no archive, a liar's page was the only one, and could reach the present. The follower then skipped payments that every honest validator still kept.

**Fix,** since [replaced by a proof](liar-passes-a-crowded-archive.md). Too few witnesses are believed only of heights that as many others lack, and there an empty page holds no other back. A page that is kept from moving is never an answer, in either direction.
Our first rule went as far as the second validator's oldest height, even if only two had answered. The property test showed that a liar then skipped heights which a silent one kept too.

**Cost.** A validator that says `pruned` is asked for its status. With two of four validators down, one archive is no longer enough for old pages, but for `--validator`.
