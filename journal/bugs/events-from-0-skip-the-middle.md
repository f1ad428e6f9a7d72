# A follower of all that is kept skipped payments

- Ids: `users/events-from-0-skip-the-middle`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.allThatIsKeptBeginsWithTheOldestAnywhereAndHasNoGap`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "all that is kept begins"

**How it showed.** With one archive and three validators that had pruned, `tollgate events --after 0` printed the oldest 50 of 123 payments and then the newest 3. It took no liar and no fault.

**Cause.** The cursor `0.0` means each validator's own oldest height, and the client merged the pages as if they answered one question. The two that began late reached furthest, and outnumbered the archive.

**Fix.** A cursor whose meaning depends on the validator becomes a place before pages are compared. The client asks from the genesis. If all have pruned that, it tries the heights that they say they keep, lowest first.
[`now`](now-replays-old-payments.md) was the other such cursor.

**Cost.** The first page asks every validator, twice if none is an archive.
