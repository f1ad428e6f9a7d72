# A queued deployment was told "it was not sent", and the examples retried until it expired

- Ids: none
- Status: fixed
- Found by: a model tester, by reading the unreleased 0.9.0
- Test: [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts)

**Seen.** A deployment was sent and queued. Its callee was upgraded, and the next `submit` said that it was not sent. The bidder and the freight board tried a withheld call again until its window ended. In an outage `submit` took twice its patience.

**Cause.** Only a final receipt ended the withholding, and that receipt was asked for even after the review had got no answer.

**Fix.** In both libraries any receipt ends it, and the deployment is seen through to its final one. The message says "it is withheld", which is true of a copy too. A review with no answer ends the call. The examples stop at `unchecked-code` and say why. The board keeps the call saved, since a copy may have left.
