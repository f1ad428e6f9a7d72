# After the data has moved, `host start --data` starts a follower's archive empty, at the old path

- Ids: `operator/host-follower-ignores-data`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowCommandTest.aHostsFollowersTakeItsAddressAndMoveWithItsData`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java)

**Steps.** Run a host with a follower, and set `archive` in its config. Stop the host, move the data folder to a bigger disk, and run `host start --data NEW`.

**Expected.** The follower runs on `NEW/follower-0`, or the start is refused.

**Seen.** Exit 0, and all are `ready`. The validators use the new folder. The follower makes the old path again, and starts from nothing there. Its archive lies unused in `NEW/follower-0`, so it serves only what others still have, and the new cuts go to a second folder that no tool can join to the first. Only the table's last column shows it.

**Cause** in 0.6.0 (read, and seen in the follower's config). `Followers.create` (tools/launch/src/main/java/tollgate/launch/Followers.java:45) writes a config only once. `HostFolder.updated` (HostFolder.java:302), with its check, is only for validators.

**Fix.** `host start` updates a stopped follower's config as it does a validator's, with the same check that the data is there.

**Cost.** None.
