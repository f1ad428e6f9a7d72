# A liar who claims old receipts that no one else has delays `ready` by minutes

- Ids: K44
- Status: open
- Found by: a model developer, as what is left of [an earlier bug](liar-drips-a-batch.md)
- Test: [`BackfillTest.norIsOneWaitedForWhenAllTheOthersHaveDenied`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), marked as expected to fail
- Exposed: a validator that fills a gap which every other peer has pruned, while a member lies. It votes and serves meanwhile
- Meanwhile: wait, and remove the member that the log then names

**Cause.** A batch has up to 64 parts, which can be checked only together, and each may take nearly a timeout. A liar can also hold up the slow search for a gap that was given up, which delays nothing else.

**Why there is no fix.** Until its last part, the liar sends what a slow peer with the only copy of a large record would send. A checkpoint does not state its record's size. Any limit that stops the one gives up receipts that the other has.

**Reopened.** A model reviewer found that the argument against any fix falls short: it assumes today's format, and does not rule out certified sizes, or hashes of parts.
