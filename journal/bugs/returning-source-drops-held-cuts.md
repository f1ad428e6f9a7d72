# A source that skipped to a snapshot dropped the cuts that it held for an archive

- Ids: `returning-source-drops-held-cuts`, `restarted-source-hides-held-cuts`
- Status: fixed
- Found by: a model tester
- Test: [`LastCopyTest.soDoesOneWhoseOnlySourceHasSinceSkippedToASnapshot`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Seen.** An archive was away, and then its only source was, for two minutes. The archive lost what the source had held for it.

**Cause.** A validator's store of cuts kept one unbroken run, and forgot all below a jump.

**Fix.** Earlier runs stay for followers, until they are pruned as usual. A source that lacks a cut now names the next one that it has. It used to guess from its snapshots, and so sent an archive past held cuts.

**Cost.** None beyond the hold's. What the source itself skipped must come from another.
