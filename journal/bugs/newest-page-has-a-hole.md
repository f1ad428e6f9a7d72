# One liar put a hole in the newest page of a history

- Ids: `users/newest-page-has-a-hole`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.aLiarWhoIsAheadPutsNoHoleInTheNewestPage`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar who is ahead"

**How it showed.** A liar answered late, with the very newest receipt on top of an older page. Some 90 payments were missing between the first two of the merged page.

**Cause.** With no cursor, each page begins at its own validator's height. The merge bounded only the far end.

**Fix.** Unless all pages begin with the same receipt, all validators are asked again from just above the newest that any showed.

**Cost.** The first page of a busy subject takes two rounds.
