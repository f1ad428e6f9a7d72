# Some Rholang that ends is refused, or reserves far more than it uses

- Ids: N57, K47
- Status: open
- Found by: a model, from the list of known bugs
- Test: [`OpenBugsTest.aRecursionThatItsAnswersSteerHasABound`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java), [`OpenBugsTest.soHasQuicksort`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java). The second is expected to fail, and so are [`SoundSourcesTest.aTimersElseWhereTheEndOnlyMovesLater`](../../calculus/prover/src/test/java/tollgate/prover/SoundSourcesTest.java), [`SoundSourcesTest.orInAnotherMessage`](../../calculus/prover/src/test/java/tollgate/prover/SoundSourcesTest.java), [`SquattersTest.aLongCallOnAComputedNameRunsWhereNoOneListens`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java)
- Exposed: authors of such recursions
- Meanwhile: run them in a funding slot

**How it shows.** Quicksort, merge sort and other recursions that an answer on a return channel steers are `unbounded`. A list in a contract's state is reserved for at its limit. Nothing is paid wrongly.

**Cause.** A toll is a form over a message's own fields, and says nothing of the size of an answer. No checker finds every bound, and stronger proofs need a new version of programs.

**A cost of [seeing growth behind a `delete`](growth-behind-a-delete.md).** A map that gets a caller's key and loses it again in one step proved before, and is now refused while tokens are at stake. One of the prover's stories did that, and was rewritten. A test of the map's size gets it through.

**Fixed in part in 0.7.0.** A key that is set and deleted in one expression is no growth (`LocksTest.aKeyThatIsSetAndDeletedAgainIsNoGrowth`).
Our guess about versions was wrong: an answer's toll could always depend on its size, but the search did not count answers as part of a cycle. Its last tactic, `ANSWERS`, does. A loop whose helper shortens a list, or counts down, now proves. No earlier proof changes.

**What failed.** Quicksort has no bound with that tactic, even with products of sizes. The toll of its partition would have to grow with the square of a sum of three lengths, and hold as items move between them.

**Wider in 0.8.0.** Four rules that stop losses also refuse sound programs. Each has a test.

| Refused | By | Write instead |
|---|---|---|
| A split in a loop over a computed list, with `else ()`, though a test before the loop covers it | [The rule for splits](empty-else-waives-a-price.md) | `else abort` |
| A timer's `else` that pays, in a service whose end can only move later | [The rule for timers](../timers-and-the-end.md) | That work in `on end` |
| A total that equals its pot, but lies in another message | [The rule for totals](../totals-follow-their-pots.md) | Both in one message |
| A long loop that sends on a computed name, though no one listens | [The merge](deadline-beats-a-call-on-an-open-name.md) | The send first, or the loop in several deployments |

**Narrower in 0.9.0.** An innermost loop over a written list of up to 16 items is followed turn by turn, so a test can cover its splits.
A name that a `union` with a written map puts under a key is known to be the program's own. `bindings`, and the review of a `from` file, judge a source as running code, so the rules for new sources alone do not stop them.
The timer's `else` was left: an end begins at its latest, so if every `endAt` moves it later, none does anything. Once one moves it earlier, as `on start` may, a timer can be dropped and the refusal is right.
