# A validator that leaves the committee deletes its last cuts

- Ids: `leaver-drops-its-last-cuts`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`RunningHandoverTest.aLeaverKeepsItsLastCutsThoughItsPowerFails`](../../tools/sim/src/test/java/tollgate/sim/stories/RunningHandoverTest.java)

**Seen.** Two minutes after it was removed, a validator that went on as a follower had ten receipts and none of their intents.

**Cause.** A voter copies cuts to its log only once they have aged. A follower copies none, since its feed fills the log, so the rest of its last epoch went with that epoch's files.

**Fix.** It copies and syncs the rest at once, and its feed waits for that. A follower does the same at each start, so a power cut in between loses nothing. To put them in later would have needed a log that takes cuts below its end, and a search for such gaps at each start.

**Cost.** A leaver begins to follow later, by the time that it takes to copy about a minute of cuts.
