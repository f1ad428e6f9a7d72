# A fast clock waived the review of a call that was retried

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`ReviewsTest`](../../clients/java/src/test/java/tollgate/client/ReviewsTest.java), [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts)

**Seen.** A client whose clock was 2 s fast submitted a withheld payment again and again, up to 130 times a second. When its clock passed the window, the payment was sent, and ran.

**Cause.** A deployment past its window is sent with no review, so that its sender can learn that it expired. That went by the sender's clock, where the ledger goes by its own.

**Fix.** The review is waived only once a certified checkpoint's time is past the window. A withheld call pauses for a quarter of a second. The shipped retry loops still go on until the call expires.
