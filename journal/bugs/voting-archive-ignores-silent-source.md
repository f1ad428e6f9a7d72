# A rebuilt archive validator says ready without its receipts while the other archive is silent

- Ids: none
- Status: open
- Found by: a model tester
- Test: none yet

**Seen.** Two archives, a validator and a follower, named each other. The validator's disk was replaced while the follower was paused. It said `ready` without 87 of 163 heights. Replacing the follower's disk then lost those receipts.

**Cause.** By reading, `Detour` passes a source's silence on to a peer, and `Denials` counts only members, so `Backfill` gives the gap up.
