# A third of the keys can stop every validator for good with a short certificate

- Ids: N12
- Status: fixed
- Found by: a model reviewer
- Test: [`ShortReceiptsTest.aFullCertificateThatContradictsAShortOneStopsOnlyWhoeverServedIt`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java)

**Cause.** `ForkWatch` took a peer's short certificate that differed from a full one as proof of a fork. 102 keys of 300 can sign one for any result.

**Fix.** A peer's claim needs a quorum. A validator still stops if it has itself served a short receipt that a quorum then contradicts.

**Cost.** A wrong short receipt no longer stops the others. Validators of 0.4.0 still stop for one. That a split can give two short answers is a property of the form, which must be asked for.
