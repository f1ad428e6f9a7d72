# A piece of a pool went home in ways that the prover did not list

- Ids: `break-prover/piece-dropped-in-else`, `break-prover/piece-goes-home-unseen`, `money/piece-sent-away-refunds-others`, `money/last-stage-drops-the-rest`, `break-prover3/pool-and-reserve-cannot-upgrade`
- Status: fixed
- Found by: two model testers, and then the generated test
- Test: [`SaversTest.aPoolWithNoBooksIsPaidOutWholeOrStaysHeld`](../../calculus/machine/src/test/java/tollgate/machine/SaversTest.java), [`MeaningTest.theFirstVersionSettlesWhetherKeptStateIsAPool`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** A crowdfunding missed its goal, and refunded the backer who had already withdrawn. The other lost 5,000. Six ways to write the close did that.

**Cause.** The check listed ways home, and took all else for paid out. It missed a split's `else`, a `match` with no case, a put-back in a branch beside `retire()`, a dropped map, a contract whose pattern does not match, and a wait that nothing wakes.

**A fix that failed.** A class of guesses, at whether a message and a receive are "sure to meet". The next tester sent a piece to an import, which counted as paid, and left one with a private loop, which counted as a contract.
Given those two shapes, closes that fire once, two pieces on one name and a stranger's bad call, the generated test broke 76 of the 378 funds that it proved.

**Fix.** [One rule](../pieces-of-a-pool.md) derives where a piece may be. Of 3,000 generated funds 399 prove, and none breaks.

Reading for the same mistake found four more, which were not run. An upgrade could split what another version later dropped, or pool what another split. A whole pool could pay for a funding slot, or go to a name from an answer.
And an upgrade's payments all come from its first version, so the machine could not follow its books.
The first version now settles which kept names hold pools. A first try gave one answer for all of them, and refused the manual's upgrade to a bank that also kept a reserve.

**Cost.** A piece may not go to another deployment, on a return channel or a kept name, into a collection, or into a `for` with no deadline, unless it is rehomed first. Nor may it be dropped in an `else` that the author knows is never taken.

**What remains.** A caller who asks for a whole pool on its return channel gets it with its homes. A fault that no caller's value causes can still drop a piece.
