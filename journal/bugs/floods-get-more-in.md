# Floods get more into cuts than under 0.3.0, and their tests had been loosened to match

- Ids: T2, T3, T4, T5
- Status: no fix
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

**Why no fix is possible.** Release 0.4.0 promises that no one is turned away while there is room, and its users may rely on that. Each old bound can be met only by turning away traffic that it covers:

| Bound | What it would turn away |
|---|---|
| 1,200 a second from one payer | A payer within its documented share of 1,600, such as an exchange's hot purse |
| 350 refusals a second in all | The companies of the workload's other shapes, which race for their purses and are refused 420 times a second. Each of the flood's 500 keys has been refused ten times when the test ends, and a rule for each key is escaped with more keys |
| 0.1 of a core, and 0.07 | What passes them is valid, paid, ordinary deployments, a few a second from each of 1,000 funded payers: byte for byte what honest payers send. The honest peak alone costs more than either |

A rule that knew these four floods by their dear half, or by their shared connection, would pass the tests and stop no flood that left those out. That was not done.
What the old bounds were for is tested directly: under each flood no honest payment is turned away, and in the simulator of whole validators none waits over a fifth longer. Whether real cores keep that is [another bug](floods-slow-honest-users.md).
The four tests stay, as expected to fail, so that the difference from 0.3.0 is not forgotten.
