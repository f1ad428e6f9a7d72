# Four traps of freezes, heirs and homes compiled

- Ids: `contracts/K9-foreign-home-voids-an-auction`, K9, `contracts/K9-freeze-runs-out-a-loan`, `contracts/K9-late-debtor-pays-the-heir`, `contracts/K9-publisher-takes-stray-assets`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a freeze stops no deadline", and the two stories after it

**Seen.** A frozen lender could not be repaid, and got the pledge. A late debtor paid an ended fund's manager. A clerk who had deployed a treasury took the dollars paid to it. A bid with a third party's home voided `asset-auction.rho`.

**Cause.** The manual warned of each, and the compiler said nothing.

**Fix.** Beside timers or `on end`, a `deposit` of another issuer's asset to anyone but the caller needs an `else`. `on end` may not collect in a service that calls another's methods. A service that collects and keeps money for good names its heir. The example rehomes each bid. Asking for an `else` after every `join` and `rehome` was tried, and refused sound vaults and issuers. A service that keeps money and never collects still has its publisher as its default heir, since nothing in it asks to be paid there.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
