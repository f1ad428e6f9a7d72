# Frozen money could be pledged to another service

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`AssetsTest`](../../ledger/state/src/test/java/tollgate/state/AssetsTest.java)

**Seen.** A frozen holder had coins in a service of its own, which passed them to a lending service as collateral. It borrowed 1,000 tokens, and the lender could never foreclose.

**Cause.** A freeze was tested where a stack changes its home, and an argument keeps its home.

**Fix.** A call into a service aborts as `frozen` if an argument is a stack whose home is frozen. So every stack that a method is given can be paid out in that call. A later freeze still holds up what a service keeps under that home.
