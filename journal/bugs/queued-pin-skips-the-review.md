# A flawed contract was paid while its own deployment was queued

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`ReviewsTest`](../../clients/java/src/test/java/tollgate/client/ReviewsTest.java), [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts)

**Seen.** A flawed pool was deployed into a short queue, and a payment of 500 pinned it. The library sent the payment, and the pool got it.

**Cause.** A name that is not published though its deployment has run has gone, and takes no money. Both libraries took any receipt for a sign that it had run, and a queued deployment has a `running` one.

**Fix.** While the receipt is `running` they keep looking for the name, and withhold the call when half of their patience is over.
