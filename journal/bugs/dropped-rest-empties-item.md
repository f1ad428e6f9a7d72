# The rest of a split item went home, while the map still listed it

- Ids: `programs4/dropped-rest-empties-item`
- Status: fixed
- Found by: a model tester
- Test: [`AdviceTest.theRestOfAnItemGoesBackUnderItsKey`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java)

**How it showed.** An escrow of 1,000 released 300 and put its map back. The other 700 went home, and the next release paid nothing. The right form, `all.set(id, rest)`, was refused as growth.

**Cause.** [The search](failed-split-empties-item.md) followed a variable only if some path moved it. That suits an item that is only counted, but a split's parts have left their box.

**Fix.** A part that nothing moves is refused while the collection is kept, unless the other part goes back into one. And a map of nothing but stacks may get another under a key that it has, since all weigh the same. The test fills the map first.

Five variants still proved, and are now refused in [the stories](../../calculus/prover/src/test/resources/stories.txt): a helper that only counts the tokens, a `join` that is only counted, a part that is set under another key, a map that is only peeked at, and a new map that gets the rest while a branch keeps the old one.
One business story had used such a helper to stand for a payment. It now pays, and expects the same.

