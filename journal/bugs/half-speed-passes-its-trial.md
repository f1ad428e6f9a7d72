# A validator at half the network's speed sometimes opened its door

- Ids: none
- Status: fixed
- Found by: a model developer, when another change shifted a story's timing, before release 0.9.0
- Test: [`LeapsTest.aSlowValidatorStaysNearAndShutsItsDoorUntilItKeepsUp`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java)

**Seen.** In the simulator, after its fifth leap it served again, though it was falling behind as before.

**Cause.** One that keeps leaping had to run cuts for 2 s, and be within 0.6 s of the quorum. At half speed it had lost 0.5 to 0.7 s by then, so chance decided.

**Fix.** It may have lost only a sixth of the time since its leap. One that keeps up at a steady 0.6 s behind now serves again after 3.6 s, and not 2.
