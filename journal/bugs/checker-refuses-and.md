# The prover finds a proof that the checker refuses

- Ids: N56
- Status: fixed
- Found by: a model, from the list of known bugs
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** `if (i >= 6 and i > 6) loop!(i - 1)` was `checker-refused`.

**Cause.** Of an `and`, the checker keeps one fact and the prover both. The checker's verdicts may not change.

**Fix.** After such a refusal the prover tries again with one `if` for each side, which was its advice. It gives up if that would copy a draw.

**Cost.** None for a source that had a proof.
