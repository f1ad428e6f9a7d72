# A stranger's bid spent the seller's coins

- Ids: `inputs/import-speaks-for-deployer`
- Status: fixed
- Found by: a model tester
- Test: [`DeputiesTest.aSendThatStrangersSetOffDoesNotSpeakForTheDeployer`](../../calculus/prover/src/test/java/tollgate/prover/DeputiesTest.java)

**How it showed.** An auction asked a coin contract to hold each bid. The coin debited `caller()`, which was the seller, and a losing bidder who had nothing was refunded 400 of the seller's coins.

**Cause.** A send on an import speaks for the deployer, whoever set it off. The manual said so in one line, and nothing checked it.

**Fix.** The prover refuses such a send if a stranger can set it off and its receiver may come to `caller()`, unless it stands in `asDeployer(...)`. That is built as `match deployer() { _ => ... }`, so the bytes carry the author's word, and the kernel needs no new term.

**Rejected.** Having the machine pass the stranger on as the caller: any contract that a user calls could then spend that user's coins. Having it bounce: running contracts that mean to pay from their deployer's account would stop.
Refusing whatever the receiver does: that refuses every contract that asks an oracle.

**Open names.** A model tester then emptied part of a vault on `@"pay"` through its owner's other contract. The sender cannot be refused: it may be plain Rholang, and its receiver is unknown. So a receive on an open name may not ask for `caller()` (`DeputiesTest.noCallerIsAskedForOnAnOpenName`). One that already runs [stays exposed](old-bytes-keep-their-flaws.md), and `terms` warns of it.
