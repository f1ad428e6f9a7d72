# `/v1/ready` says ready for 6 s of a hung disk, and a starting validator counts as in for 2 s

- Ids: K18
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`StateOnDiskTest.oneWhoseDiskHasHungForTwoSecondsIsNotCalledReady`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java), [`WhoIsOutTest.oneThatIsStartingNeverCountsAsIn`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java)

**Seen.** `/v1/ready` says ready for 6 s of a hung disk. A starting validator counts as in for 2 s.

**Cause.** `DiskWatch` tells a hung disk from a slow one only by waiting: 5 s behind votes, and 30 s behind history. `ClockWatch.out` counts a linked peer as in until a poll says otherwise. See [journal/bugs/checkers-say-clean.md](checkers-say-clean.md), [journal/bugs/call-ignored-its-messages.md](call-ignored-its-messages.md), [journal/bugs/hung-disk-says-ready.md](hung-disk-says-ready.md), [journal/promises-checked.md](../promises-checked.md).

**Fix.** A node is called ready only while its disk's workers have finished every job that they began over a second ago. Otherwise it is `filling`, and goes on serving, so a slow disk closes no door.
No answer can be instant, since a hung sync begins as any other does. The log now names the same phase as `/v1/ready`: an archive's said "ready" while it still fetched cuts.

A peer counts as in only once it has said that it is ready, or has been in a certificate, since it was last unlinked or silent.

**Tried and dropped.** Polling such peers at once. That changed the traffic of consensus for the sake of a metric, and two seeded tests failed: `ElectionTest` saw a first cut after 1.86 s for a limit of 1.25. We did not trace why.

**Cost.** A sync of over a second makes `/v1/ready` answer 503 until it ends. A far validator that is in no certificate counts as out until its next poll, which in a committee of 300 may take five minutes.
