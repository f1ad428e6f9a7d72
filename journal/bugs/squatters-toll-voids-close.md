# A squatter on an open name still voided a close, by a toll that has no value

- Ids: `break-machine/squatters-toll-voids-close`
- Status: fixed
- Found by: a model tester, in [an earlier fix](open-name-squatter.md)
- Test: [`RightPartyTest.aSquatterOnAnOpenNameFaultsNoBodyThatUsesItLater`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** A stranger put a countdown to a million on the name where an auction announced its price. The close faulted as `out-of-range`, and the sale was off.

**Cause.** A toll that counts down has no value below its end. That is reported as -1, which the test of the offer took for cheap. Working the toll out again then faulted.

**Fix (rules 5).** On any name, such a send is left out like one whose offer is too low, unless the sender's own proof had that toll.

**Cost.** None.
