# `replay` exits 0 after checking next to nothing, if its first source is not ready

- Ids: `followers/replay-passes-on-a-part`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowCommandTest.aReplayTakesNoHeightFromASourceThatIsBehind`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java)

**Steps.** Make three payments. Run `replay` with two archives as sources, while the first is starting or catching up. Its `/v1/status` is then a 503.

**Expected.** The whole history is run, or the command waits or refuses.

**Seen.** Exit 0, after 1 height of 80, with 0 receipts. The count is printed, but nothing warns that the source was not current. A scheduled audit passes without having looked.

An archive that is restored and run offline does the same. In one run it had receipts up to height 594 and lacked the cuts from 579. `replay` stopped at its snapshot, 572, and exited 0.

**Cause** in 0.6.0 (by reading). network/node/src/main/java/tollgate/node/Replay.java:40 takes `executedHeight` from the status whatever its code or phase, though `StatusRoutes` answers 503 "lest its height pass for current". tools/cli/src/main/java/tollgate/cli/network/ReplayCommand.java:68 then turns a height of 0 into 1.

**Fix.** `replay` runs to the greatest height of the sources that are current, and refuses with `not-ready` if none is.

**Cost.** Replaying an archive that is offline takes `--to`.
