# A run of CI printed seven failures that no record explains

- Ids: K53
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** [One run of CI](training-network-did-not-start.md) printed seven failures, in `DriftTest` (other hashes), `SaversTest`, `RandomProgramsTest`, `SmallHeapTest` and `LimitsTest`. They seem to be old releases' tests under the tape recorder, which ignores failures. No record explains them, and 0273de42 hides that output.

**Cause.** Unknown.
