# A pool that is fed through a teller pays one saver twice

- Ids: `plain/teller-pool-refunds-wrong-saver`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`PlainAndServicesTest.aTellerGivesAPoolOneHome`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java), and [`PoolTest.aTellersClientIsPaidInItsOwnTokens`](../../calculus/machine/src/test/java/tollgate/machine/PoolTest.java)

**Seen.** Bob was paid in Ann's tokens, and his own went home to him when the bank retired.

**Cause.** All that a sender pays in has one owner, though it keeps its users' homes. A split took that owner's oldest tokens.

**Fix.** A service or plain program that sends more than one kind of message to pooling programs must give its stacks one home. For tellers that already run, rules 7 first take the owner's tokens whose home the body names. That cannot help if a saver is paid at another address, or if one teller has over 4,096 pieces there: only the teller's books know.

**Cost.** Such a teller is refused until it rehomes.
