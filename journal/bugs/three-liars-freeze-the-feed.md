# Three liars freeze TypeScript's feed

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes behind proxies
- Test: [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts)

**Seen.** Three of ten validators, which the client preferred, said `behind` to every read of cuts. The feed gave nothing and no warning for 45 s.

**Cause.** Three like errors ended a read that proves itself, in a committee of any size, and each try asked the same three. Java did the same for a caller's preference.

**Fix.** In both clients three end a read only with `behind` or `unknown`, which say "not yet", and all but the first of them are taken at random. Any other error takes over a third. To ask so many at each poll of an idle feed would have cost 100 requests among 300.

**Broken once.** Another model tester froze both feeds with `onlyFollowers` and one lying follower of two, and ended TypeScript's by `maybe-pruned`. Every follower is now asked once before an error counts, and the feed treats both words for pruned alike.

**Cost.** A bad request is put to over a third of the committee. Idle polls go to far validators too.
