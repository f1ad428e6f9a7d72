# A dry run kept the deposit of an empty purse

- Ids: `dry-run-keeps-an-empty-purse`
- Status: fixed
- Found by: a test of estates, before services were released
- Test: [`ServiceEndTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

The machine closes the purses that a cut leaves empty, and sends their deposits home. A direct call's dry run never reached the machine.
So if the call opened a purse and left nothing in it, the dry run lacked a credit of one unit that the real receipt had.

**Fix.** The dry run has the machine take over and close purses as a cut does, and joins the two reports with the same code.
