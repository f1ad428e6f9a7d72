# One bit in the list of a sealed file lost all of its cuts

- Ids: `one-bit-in-a-sealed-file-loses-all-its-cuts`
- Status: fixed
- Found by: a model tester, before release 0.9.0
- Test: [`CutLogFaultsTest.oneBitInTheListOfASealedFileCostsAVoterNoCut`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java)

**How it showed.** After a bit was flipped near the end of an older file of cuts, a validator showed 0 of 20 intents, though every chunk was whole. One with `archive` did the same.

**Cause.** A validator only warned of such a file. A voting archive set it aside, but a rescue takes only cuts that lie in known gaps, and it never looked for those.

**Fix.** A node that is no archive seals the file again, as far as its chunks are whole. A voting archive finds its gaps before a rescue. [A damaged chunk](one-bit-loses-a-validators-cuts.md) is another matter.
