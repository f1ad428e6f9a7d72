# One payment of many pieces stops a join for good

- Ids: `plain/long-stack-voids-a-join`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HeavyTermsTest.aStackOfManyPiecesStopsNoJoin`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)

**Seen.** A stranger paid a fund 74,000 pieces. Its closing timer bounced, and 50,000,000 were locked.

**Cause.** A join's limit of 5 MiB counted each piece, though a firing walks none.

**Fix.** Under rules 7 stacks do not count, as they never did for a receive of one message. A timer that has bounced already is not brought back.

**Cost.** None.
