# A piece of a pool went home in ways that the prover did not list

- Ids: `break-prover/piece-dropped-in-else`, `break-prover/piece-goes-home-unseen`
- Status: fixed
- Found by: a model tester, and then the generated test
- Test: [`SaversTest.aPoolWithNoBooksIsPaidOutWholeOrStaysHeld`](../../calculus/machine/src/test/java/tollgate/machine/SaversTest.java)

**How it showed.** A crowdfunding missed its goal, and refunded the backer who had already withdrawn. The other lost 5,000. Six ways to write the close did that.

**Cause.** The check listed ways home, and took all else for paid out. It missed a split's `else`, a `match` with no case, a put-back in a branch beside `retire()`, a dropped map, a contract whose pattern does not match, and a wait that nothing wakes.

**Fix.** `Meetings` must show that a piece's message is sure to be taken, or stays within a contract's reach, and the same of each message that a captured piece waits for.
The generated test then broke a first version twice: with a rival receive that took the one message, and with a helper that was never called.

**Cost.** A piece may no longer lie in a collection, or be dropped in an `else` that the author knows is never taken. Put it back there.

**What remains.** A wait on a name that other deployments can get is taken to stay within their reach. The rule counts no messages beyond "one" and "many".
