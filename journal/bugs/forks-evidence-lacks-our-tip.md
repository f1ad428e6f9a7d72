# A fork's evidence can lack the certificate for our own cut

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model tester, by reading
- Test: [`SavingsTest.aForksEvidenceHoldsTheFinalizationThatWasRiding`](../../network/consensus/src/test/java/tollgate/consensus/SavingsTest.java)

**Cause.** A busy validator takes a cut as final up to 80 ms before it makes that certificate. A rival that came meanwhile was written down alone. No release had this.

**Fix.** The waiting votes are verified then, and go with the evidence. If one is false there is still no certificate.
