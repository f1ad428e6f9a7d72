# A validator whose links lose its blocks ends a sound leader's term

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model developer
- Test: [`ObjectionsTest.oneWhoseLinksLoseItsBlocksEndsNoTerm`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java)

**Cause.** It cannot tell that from a censor, and others took [its objection](slow-validator-deposes-a-leader.md) at its word.

**Fix.** An objection counts first-hand only with a peer that holds a block of that lane which is not final. A censor's victim has published its blocks by then, and one whose links lose them has not. That peer passes the objection on, and the rest take its word as before. No message changed.

**Not built.** The objection could carry the block, and others hand that to the leader and time it themselves. That costs a true victim a second more, and a liar can still have its block passed over by sending a later one first. So a liar still ends one term in a round, as does a validator whose blocks reach all but the leader. Validators of 0.8.0 act on the word alone.
