# A returning archive ends its own hold, and its source prunes the only copy

- Ids: none
- Status: fixed
- Found by: a model tester, before 0.7.0 was released
- Test: [`LastCopyTest.soDoesOneThatReachesThePresentBeforeItFillsItsGap`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Seen.** A listed archive came back after 130 s, while the one source that held its cuts was paused. It skipped to another's snapshot. The source woke and pruned, and heights 118 to 443 were lost for good.

**Cause.** The source took any listed request for a new cut as a sign that the asker had all older ones.

**Fix.** The archive [says what it still wants](../holding-cuts.md), and only that moves its hold.

**Cost.** One small request to each named source every 2 s. A listed archive of an older release gets no hold, except after a switch of rules.
