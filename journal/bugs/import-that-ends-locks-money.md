# A service that never ends lost its import, and locked its money

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** An insurer bound its cover to a rain gauge that ends, though the source that it imported from says `ends never`. Once the gauge had gone, every settlement aborted, and a farmer's 600 were held for good.

**Cause.** An import had only to have the methods that were assumed of it.

**Fix.** The birth of a service that never ends faults if any service that it imports can end. An upgrade keeps both the imports and the terms of ending, so that holds for good. One that ends sends its stacks home anyway.

A second model tester then locked 600 through a plain import, which may retire: the method that paid out also sent on that name. So in a service that keeps stacks and never ends, the compiler now wants an `else` after each method's send ([`PlainAndServicesTest`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java)). An upgradable import can still be made to abort, and signers are told who can upgrade it.
