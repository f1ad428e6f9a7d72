# A validator whose links lose its blocks ends a sound leader's term

- Ids: none
- Status: open
- Found by: a model developer
- Test: [`ObjectionsTest.oneWhoseLinksLoseItsBlocksEndsNoTerm`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java) is expected to fail
- Exposed: a validator whose links carry small frames and lose its blocks
- Meanwhile: mend its links. It ends one term in a round at once, and others only after 20 s

**Cause.** It cannot tell that from a censor, and others take [its objection](slow-validator-deposes-a-leader.md) at its word.

**Not built.** The objection could carry the block, and others hand that to the leader and time it themselves. A leader may rightly pass over a block whose successor it already has, so they would need a rule for that. Validators of 0.8.0 would still act on the word alone.
