# After a fork is mended, a trace from the dropped branch can keep a validator from voting

- Ids: none
- Status: open
- Found by: a model tester, on real processes
- Test: none yet
- Meanwhile: delete its `/dev/shm/tollgate-votes-*` when you empty its data folder

**Seen.** Of four validators, only one was on a branch that had had a handover. It emptied its data, and voted again. Then another was stopped, and this one was restarted cleanly.
No receipt came for 45 s, twice of two times. It logged no reason, and `resume` said that no one was waiting. With no handover on the dropped branch, the network went on.

**Cause.** By reading, `Run.traceVotesIn` takes a later epoch's trace as proof that this epoch has ended, and never rewrites it. It came with [the fix for restored founders](one-restored-founder-forks.md), which we keep, since a fork is worse.

**Fix.** None yet. Rewrite the trace once an empty disk has passed the fence, and log the file that forbids voting.
