# Floods get more into cuts than under 0.3.0, and their tests had been loosened to match

- Ids: T2, T3, T4, T5
- Status: open
- Found by: a model reviewer, by comparing the tests of two releases
- Test: [`FloodTest.drawsThatAreBoundToBeRefusedAreThrottledFromManyKeys`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`FloodTest.onePayerGetsAtMost1200ASecond`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`WideFloodTest`](../../network/validator/src/test/java/tollgate/validator/door/WideFloodTest.java)
- Exposed: open networks under a paid flood
- Meanwhile: keep CPU to spare

The bounds of 0.3.0 are back, beside today's, and all four fail:

| Flood | Bound | Now |
|---|---|---|
| 1,000 draws a second that are bound to be refused, from 500 keys | Under 350 a second get in | All 1,000 |
| 2,000 payments a second from one payer | At most 1,200 | 1,755 |
| Valid long runs, half of them ordinary | 0.6 of a core in the worst second, and 0.1 later | 1.08, and 0.86 later |
| All kinds, on new connections | 0.07 of a core | 0.13 |

**Cause.** Since fa81eaae the door turns no ordinary deployment away while there is room, and so a flood of them passes as load. In the two simulated floods of payments, honest ones are still all admitted, and wait at most a fifth longer.
No fix was tried. Meeting the old bounds means turning some payers away while there is room, which another promise forbids, so one of the two has to give.
