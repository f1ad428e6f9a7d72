# A reader of "all that is kept" skips payments that its named, ready archive has

- Ids: `followers/events-skip-a-late-archive`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowersTest`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java), [`witnesses.test.ts`](../../clients/typescript/test/witnesses.test.ts)

**Steps.** A follower becomes an archive after the validators have pruned the first heights. Pay a purse. Let the validators prune that too, and pay it again. Run `tollgate events PURSE --after 0 --follower ARCHIVE`, or TypeScript's `events(purse, "0.0")` with `followers`. No fault is needed.

**Expected.** Both payments. `history`, `receipt` and `events --after HEIGHT` find the first, with the same options.

**Seen.** Only the second. TypeScript gives no sign. The command exits 0, noting that the validators have pruned older heights. Books built so miss deposits.

**Cause** in 0.6.0 (by reading). `0.0` first asks from the genesis, and then tries the places where those who lack it say that their receipts begin. Only witnesses are heard on that, and a follower is none: clients/java/src/main/java/tollgate/client/Inquiry.java:224, and clients/typescript/src/inquiry.ts:207. So the archive's start is never tried.

This is not the known case of an archive that is down.

**Fix.** The place where a follower, or one that has left, says that its receipts begin is tried like the others. What it then shows must be proved.

**Cost.** One more read for each such place.
