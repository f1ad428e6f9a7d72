# An archive that was paused skipped cuts that another archive had

- Ids: `tester/paused-archive-skips-cuts`
- Status: fixed
- Found by: a model tester, by reading, and then in the simulator
- Test: [`FollowersTest.anArchiveThatWasCutOffLooksForItsCutsBeforeItSkipsThem`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java)

**How it showed.** An archive was cut off until the validators had pruned its next cut. When it was back it fetched a snapshot at once, though its first source had every cut. So it lacked that time's deployments for good, and `replay` stopped there.

**Cause.** The 10 s in which it should look elsewhere were counted from its last cut, and so had passed while it was away. Its requests to the other archive had timed out, so the validators were asked first, and the first `gone` decided.

**Fix.** They count from the first `gone`.
