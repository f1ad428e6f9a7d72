# An archive that started as a member, on an empty disk, kept no deployments

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`VotingArchiveTest.soDoesOneThatVotesFromAnEmptyDisk`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java)

**Seen.** A joiner's first `follow --archive` came after its handover, or its disk was replaced later. It said `ready`, with no `cutGaps`, but neither fetched old cuts nor kept new ones. Replacing two such archives' disks in turn would lose every deployment.

**Cause.** `KeptCuts` kept all only if the process had been a follower, or the folder already had cuts.

**Fix.** So does an archive whose config has `follow`.

**Cost.** A validator with `archive` that had `follow` only to name sources now stores every cut too.
