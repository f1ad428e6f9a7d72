# Past column 4,095, a direct debit takes from another party's purse

- Ids: `programs/long-line-draws-wrong-purse`
- Status: fixed
- Found by: a model tester
- Test: [`MeaningTest.aSourceOnOneLongLineIsTheSameProgram`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** On one long line, the shipper paid the carrier's fine. A loop was refused as `unbounded`.

**Cause.** The prover tells draws, variables and sends apart by their positions, and a program's positions stop at column 4,095 and line 524,287.

**Fix.** In a draft, a place past those limits is the number of its token. It is cut to fit only when the program is assembled, so refusals have their true columns too.

**Cost.** None.
