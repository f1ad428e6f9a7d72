# Heavy receives on open names faulted whoever sent there

- Ids: `break-machine/heavy-squatter-voids-close`
- Status: fixed
- Found by: a model tester, in [an earlier fix](open-name-squatter.md)
- Test: [`HeavyTermsTest.heavyReceivesOnOpenNamesFaultNoOneWhoSendsThere`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)

**How it showed.** A stranger parked 3.7 MB on each of three names. A close that announced on them faulted with `work-limit`, and the sale was off.

**Cause.** To learn an open name's shape, an activation loaded a term that waited there, within its own limit on loads.

**Fix (rules 5).** It reads the shape that is [filed in the index](open-names-queue-stalls.md), as the merge does. So does an arrival.

**Cost.** None. A name on which only terms of rules 4 wait has no shape filed, until one more is parked there.
