# `host start` opens a follower on every address, though the host was narrowed with `--listen`

- Ids: `operator/host-follower-ignores-listen`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowCommandTest.aHostsFollowersTakeItsAddressAndMoveWithItsData`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java)

**Steps.** Run `host start --listen 127.0.0.1`. Later add a follower with `host start --followers 1`. Then run `host stop`, and `host start --listen 127.0.0.1`.

**Expected.** The follower listens on 127.0.0.1, as the validators do.

**Seen.** It listens on 0.0.0.0, and still does after the restart that names `--listen`. So a private network's whole ledger, and a door for deployments, are open on the machine's other addresses. The command's table gives its API as `http://127.0.0.1:PORT`, so nothing shows it.

**Cause** in 0.6.0 (read, and seen in the follower's config). `createFollowers` in tools/launch/src/main/java/tollgate/launch/HostFolder.java:166 takes this command's `--listen` or else 0.0.0.0, and not the kept one. `Followers.create` (Followers.java:45) never updates a config that exists.

**Fix.** A new follower takes the validators' address, and `--listen` moves a stopped one. It is refused while one runs elsewhere.

**Cost.** None.
