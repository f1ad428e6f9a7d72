# Among 300 validators, the dearest programs get in at under one a second

- Ids: none
- Status: open
- Found by: a model developer, by running the doors' tests on other seeds
- Test: [`CommitteeTest.soItDoesOnceTwoHaveEnteredTogether`](../../network/validator/src/test/java/tollgate/validator/door/CommitteeTest.java) is expected to fail
- Exposed: large networks on which programs of 64 KiB with the most fuel are published every second
- Meanwhile: publish them one after another

**Seen.** In the model of the doors, one such program a second waits under 2 s on the test's own seed, and up to 6 to 30 s on others.

**Cause,** by reading. Each pauses for about 1.3 s, to hear of the others, and one fills the spare room. Once two have entered together, all who were pausing are turned away, and come back together. From then on about one gets in for each pause, which is fewer than come.

**Not tried.** To let the losers keep what they have waited would also let in more of a flood.

**The other tests.** `-Dtollgate.doors=N` changes the seeds of the doors' tests. On twelve others, the other 44 cases of `OverloadTest`, `CommitteeTest` and `SurgeTest` all passed, and this one never did.
