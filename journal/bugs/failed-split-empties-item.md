# A split that found too few tokens still emptied the item of a collection

- Ids: `contracts/failed-split-empties-item`, `break-prover/second-split-empties-item`, `break-prover3/split-pieces-empty-item`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`RightPartyTest.aSplitThatFindsTooFewTokensLeavesAnItemInItsCollection`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`ThirdPartiesTest.noClaimForTooMuchEmptiesAnItem`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java)

**How it showed.** A claim for one token too many read `executed`, and sent the whole escrow home, though its `else` put the map back unchanged.

**Cause.** The rewrite took the item out of its box before the split.

**Fix.** On each path of the `else` that does not move the stack, it goes back in its box. A first try took the `count` that the prover hoists into both branches for a use. A second was all or nothing, and a tester emptied the item with a second split that failed too.

The same tester handed the item to a private contract, which takes the tokens out before any split. A `join` does that too. Passing the box instead would have changed what such programs mean under `try`.
So `TakenItems` follows tokens that have left a box, and refuses a branch that passes over them while the collection is kept. A third tester got round its first version with the parts of a split that succeeded, and with a helper's case that had no name for the stack. It now starts wherever a box is opened.

**Cost.** Such a source proves to other bytes. A helper that drops an item on one path, to refund it, is refused unless the entry is deleted.
