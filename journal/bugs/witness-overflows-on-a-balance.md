# The witness crashed at a balance of over 64 bits

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`test_formats`](../../tools/witness/tests/test_formats.py)

**Seen.** `tools/readers` ended with an `OverflowError` while the witness verified its answers.

**Cause.** The witness tries each answer as a balance first, and had no bound on the number that it read.

**Fix.** Such a proof is false.
