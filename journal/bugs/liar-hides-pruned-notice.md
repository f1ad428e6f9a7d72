# One liar removed the notice that `events --after 0` had passed over pruned heights

- Ids: `exchange5/liar-hides-pruned-notice`
- Status: fixed
- Found by: a model tester, with a lying proxy
- Test: [`HistoryTest.thePageOfAllThatIsKeptSaysWhereItBeganWhateverValidatorsClaim`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java)

**How it showed.** All four validators had pruned, and one gave true receipts with `retainedFromHeight: 0`. In 6 of 10 runs the command printed no notice.

**Cause.** The merged page took that field from one validator's page, and a liar could choose to be that one.

**Fix.** When a read from `0.0` has passed over heights, the Java client puts the height at which it really began in that field. A TypeScript stream shows no such field, so nothing changed there: a follower that must know starts at height 0.
