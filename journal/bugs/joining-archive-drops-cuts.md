# An archive that joined the committee stopped keeping deployments

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`VotingArchiveTest`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java)

**Seen.** After the handover that added it, an archive was `ready` with no warning. But a replay from it failed at height 1, and it kept new cuts for only a minute or two.
Once epochs changed within one `Validator`, an archive could also halt at any handover: the next feed sealed the file that the last still had open. No release had either.

**Cause.** The log of cuts belonged to one epoch's feed, which a voter does not have.

**Fix.** The node has one log for as long as it runs. An archive that has ever followed adds each cut that it runs as a voter, syncs it before it saves state, and serves from it.

**Cost.** A voter has no feed. So a gap, from damage or from a jump to a snapshot, is shown, but is fetched only once it follows again. Its scrub and rescues go on.
