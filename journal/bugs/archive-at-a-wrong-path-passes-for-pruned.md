# A named archive whose URL had a wrong path passed for pruned

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts)

**Seen.** The validators have pruned, and the archive is named as `http://host:port/v1`. In both clients streams skipped old payments with no error, `history` had no more, and the feed failed as `pruned`.

**Cause.** A named follower still counted only after one of a list of errors, and `no-such-path` was not among them. Earlier fixes had only lengthened that list.

**Fix.** It counts until it has answered, or has itself said `pruned` or `maybe-pruned`.

**Cost.** While such a URL is named, a read of what the validators have pruned is `not-ready`, and a stream waits there. The error does not say which URL is wrong.
