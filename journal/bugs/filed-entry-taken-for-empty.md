# Sound keyed escrows were refused, with advice that locked their tokens

- Ids: `break-prover4/turn-advice-locks-escrow`
- Status: fixed
- Found by: a model tester, who attacked the refusal of [two look-ups](two-lookups-pay-twice.md)
- Test: [`AbsencesTest.anEntryIsAskedForWithNoOtherInHandOrWithATurn`](../../calculus/prover/src/test/java/tollgate/prover/AbsencesTest.java)

**How it showed.** An escrow that filed its entry, waited for an approval, and then took it was told to take a turn. One buyer who had yet to approve then held up all the others.

**Cause.** That refusal took any send beside a `for` with the same key for an empty entry. None of the sources that it was tried on had this shape. It was never released.

**Fix.** It is one only if no wait that may last lies between them, and the `for` joins nothing. A look-up that sends only what it looks for owes nothing. The advice says to put the turn back before any wait for another call.
