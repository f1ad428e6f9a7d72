# A leader that was 1 s late in everything was not replaced

- Ids: N63
- Status: fixed
- Found by: a model developer, in the simulator
- Test: [`BoundsUnderFaultsTest.aLeaderThatIsLateInEverythingIsReplaced`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)

It was seen on 0.3.0, where the median wait was about 2 s for that leader's term. The pacemaker of 0.4.0 (9c5a8856) charges a leader for each overdue cut, but no test named this case.
The new one passes with no further change, and was not run against 0.3.0.
