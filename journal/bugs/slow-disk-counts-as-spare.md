# `spares` counts a validator whose disk is too slow to vote in time

- Ids: `slow-disk-counts-as-spare`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`WhoIsOutTest.ifThereIsASpareThenOneMoreCanStop`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java)

**Seen.** With syncs of 2 s at one of four, the others said that one more could fail. When one did, no receipt came within 5 s.

**Cause.** Only a leap made a validator say that it was no spare. A slow disk causes none. Nor does a slow core where no peer serves leaps.

**Fix.** It also says so while it is 1.5 s behind, and while its syncs have been over 250 ms old for a third of about the last 5 s. That is reached by syncs of 0.4 s in a row, or by one of 2.3 s. It is then not ready either, where `ready` used to flicker with each sync.
A clock that is 3 s or a minute slow, or a minute fast, needed no change: the test stops one more, and receipts go on.

We did not count members whose votes miss certificates, since the farthest third of a sound network always do.

**Cost.** If every disk is that slow, no validator is ever called ready, though all serve.
