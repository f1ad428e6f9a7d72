# Fixes that were meant to tighten the prover let it accept programs that it had refused

- Ids: `break-prover6/dropped-second-entry-pays-twice`, `break-prover6/join-of-one-entry-pays-twice`, `break-prover6/negative-argument-index`, `break-prover7/negative-index-from-a-map`
- Status: fixed
- Found by: a model tester, on four validators, and a model, by reading the same changes
- Test: [`GapsTest.anElseDoesNotWaitUnderAnotherKeyThatTheCallBrings`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`LocksTest.aLiteralBoundsNoIndexThatAnArgumentMayMakeNegative`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`MarksTest.whatATrySkipsBesideAPaymentDecidesNoPayment`](../../calculus/prover/src/test/java/tollgate/prover/MarksTest.java), [`LocksTest.tokensThatGoRoundCountEachTimeInATotalThatOnlyGrows`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

No release had these changes. The last two rows were seen to prove, and not run.

| How it showed | Cause | Fix |
|---|---|---|
| A one-time gift was paid three times. Claims waited in an `else` for a member's inbox, which its reader had dropped, or in a join that named one member twice | [The rule for waits](two-lookups-pay-twice.md) replaced an older one, and trusted an entry under any key that the call brings, if it seemed to come and stay with another | The older refusals hold beside the new ones. A key must be fixed, or be that of the entry in hand. Two binds of a join on one name need different literals |
| `[5, 7, 9].nth(i % 3)` locked a pot, with a counter that began at a negative argument | [A literal bound](time-index-bars-the-way.md) relied on a test of the sign that trusts any argument | There an argument needs the sort `Nat`, or the index a test. A second tester got round that with an entry of a map from an argument or an import, so those are not trusted either |
| A `try` could skip a mark, while a helper paid after either branch | [More writes counted as payments](try-skips-a-mark.md). That also widened the exception for a helper which tests what it is told before it pays | Only a payout counts for that exception |
| Tokens could go round past a total, behind a flag that a caller passes through a loop of helpers | [Dropping a stale guess](fault-bars-the-way.md) made the flag a phase, which is trusted | That check keeps the guess |

**The wrong guess.** That a rule which derives safety must refuse all that a list of dangers did, and that a wider test is a stricter one wherever it is used. No source at hand had changed from refused to proved.

**Cost.** With an entry in hand or yet to be added, a call may not wait under a key that it read from the state, even for an entry that is always there.

**What remains.** The same two ways of dropping a message still hide a wait for unkeyed state, or under the key in hand: see [the open bug](two-lookups-pay-twice.md). Elsewhere an argument's sign is trusted, and [checked once it is known](prover-trusts-arguments-and-counters.md).
