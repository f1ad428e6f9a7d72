# Lying or silent leaders in a row add up, past the 5 s in which finality should resume

- Ids: N24, N33
- Status: open
- Found by: a model developer, on real validators and in the simulator
- Test: [`BoundsUnderFaultsTest.liarsWhoLeadInARowCostFiveSecondsInAll`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`LeadersInARowTest`](../../network/consensus/src/test/java/tollgate/consensus/LeadersInARowTest.java)
- Exposed: networks in which many faulty validators are next in the order of leaders
- Meanwhile: wait; remove liars from the committee

**How it shows.** Two liars in a row made a silence of 4.7 s on real validators. In the simulator, four censors of 13 cost 11 s, and seven of 22 cost 20 s, or 2.8 s each. Thirty-three silent leaders of 100 cost 6.0 s.

**Cause.** The order of leaders is fixed, and a skip certificate passes one term. So each costs a round of votes at least, and a liar also the time that it takes to see that it lies.

**What was done.** A censor [no longer stretches](censor-stretches-timeouts.md) the next term's timeouts. A constant bound needs a skip that covers several terms, or an order that no one can foresee. Either changes the protocol, and neither has been tried.
