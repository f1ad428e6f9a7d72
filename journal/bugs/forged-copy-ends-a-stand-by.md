# A neighbour's forged copy makes a forwarder drop a block

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model tester, by reading
- Test: [`SavingsTest.norDoesANeighboursForgedCopyMakeItDropTheSoundOne`](../../network/consensus/src/test/java/tollgate/consensus/SavingsTest.java)

**Cause.** A crew's later member keeps a block unverified, and stands down when a neighbour sends one with the same id. An id does not cover the signature. So it dropped the only sound copy, and had to fetch it. No release had this.

**Fix.** It stands down only once it holds a verified copy.
