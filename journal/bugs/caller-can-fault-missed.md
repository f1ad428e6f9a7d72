# A stranger voids a proved contract with an ordinary value

- Ids: `programs/escrow-voided-by-a-stranger`, `programs/caller-can-fault-missed`, `programs/long-text-voids-state`, `programs/sort-in-let-is-not-tested`
- Status: fixed
- Found by: a model tester
- Test: [`RewritesTest.noCallerVoidsAnEscrowThatProves`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** An empty list, a missing key, an emoji, the least Int or a long text sent a leading bid or an escrow home.

**Cause.** The check listed dangers. It forgot where a length or a count came from, saw no captured stack and no name that was handed out, and believed a sort on a `let`.

**Fix.** Wherever a fault would lose something, every value that the deployment alone does not give is a caller's, and each operation must be shown to succeed. [The design](../saying-it-in-the-bytes.md) says why not everywhere. A sort on a `let` must be shown to hold.
The generated escrows then found a literal index past the end, which is now `always-faults`.

**Cost.** Some safe programs are refused, with advice. No example and no pattern of the manual is, and all keep their bytes.

**What remains.** A sum in the state that each call adds a count or a literal to is taken never to reach 2^63.
