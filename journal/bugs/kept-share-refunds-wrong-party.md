# A pool paid one party twice when a share was kept and the rest dropped

- Ids: `contracts/kept-share-refunds-wrong-party`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A tender split off the winner's bond, kept it in a message, and dropped the rest. The winner gained 5,000 and another bidder lost 5,000, with no fault and no attacker.

**Cause.** Where only the part is kept, the machine takes the rest for what is paid out, and puts the looked-up party's tokens there. The prover knew of that only where the rest was deposited.

**Fix.** The map of balances counts only if the part is paid out or unused, or the rest is kept. Anything else is `pool-refund`. Changing the machine's rule would have changed running contracts that rely on it.

**Cost.** Such a program must keep a stack for each party.
