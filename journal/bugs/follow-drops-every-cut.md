# `follow --source` silently turns `everyCut` off

- Ids: `followers/follow-drops-every-cut`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowCommandTest.aNewSourceLeavesEveryCutOn`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java)

**Steps.** Set `follow.everyCut` in a follower's config. Start it with `tollgate follow --dir D --source URL`, as a service file would at each start. Let the source lack its next cut.

**Expected.** It waits for that cut.

**Seen.** The config is rewritten with `"everyCut": false`, with no word. The follower fetches a snapshot, so an auditor's node no longer runs all that it shows. `follow` has no option to set it again.

**Cause** in 0.6.0 (the config confirms it). tools/cli/src/main/java/tollgate/cli/network/FollowCommand.java:108 passes `false`, while the line above keeps `onlySources`.

**Fix.** `follow` keeps the setting.

**Cost.** None.
