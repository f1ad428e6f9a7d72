# With one validator dead, one wrong clock made a handover take 10 s

- Ids: `core/wrong-clock-stalls-handover`
- Status: fixed
- Found by: a model tester
- Test: [`SlowClockTest.aWrongClockWhoseVoteIsNeededStopsNoHandoverForLong`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java)

**How it showed.** Of four idle validators one was dead, and one had a clock 20 s fast. Five of seven handovers stopped receipts for 10 to 11 s.

**Cause.** By its clock the epoch was not new, so that validator came back as from a restart. It votes after 2 s if over a third are ready, and otherwise after 12. It had asked its peers a moment before they were ready, and never asked again.

**Fix.** While that is all it waits for, it asks again those who were not ready.

**Cost.** Up to 80 more questions a second, for the 10 s of that wait. Such a handover still takes over 2 s.
