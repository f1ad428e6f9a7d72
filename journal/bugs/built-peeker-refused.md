# `deploy` refused a built program that peeks at its state, though its source proved

- Ids: none
- Status: fixed
- Found by: a model, by comparing the two verdicts on about 1,000 sources
- Test: [`MeaningTest.aBuiltProgramIsRefusedAsItsSourceWouldBe`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** A list with one contract that adds and one that peeks and indexes, with no tokens, was refused as `caller-can-fault` once it had been built.

**Cause.** State counted as put back only by a send inside a `Par`. A source's braces make one, and the bytes drop it if it has one part. The state then seemed to be handed to whoever peeked.

**Fix.** A lone send of state counts as the one in braces does. The two have the same bytes, so it lets through only what the prover already did.
