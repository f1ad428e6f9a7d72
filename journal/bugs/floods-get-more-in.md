# Floods get more into cuts than under 0.3.0, and their tests had been loosened to match

- Ids: T2, T3, T4, T5, T12, K37
- Status: no fix
- Found by: a model reviewer, by comparing the tests of two releases
- Test: [`FloodTest.onePayerGetsAtMost1200ASecond`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`WideFloodTest`](../../network/validator/src/test/java/tollgate/validator/door/WideFloodTest.java)
- Exposed: open networks under a paid flood
- Meanwhile: keep CPU to spare

The bounds of 0.3.0 are back, beside today's, and three of the four fail:

| Flood | Bound | Now |
|---|---|---|
| 1,000 draws a second that are bound to be refused, from 500 keys | Under 350 a second get in | Met. It was all 1,000 |
| 2,000 payments a second from one payer | At most 1,200 | 1,755 |
| Valid long runs, half of them ordinary | 0.6 of a core in the worst second, and 0.1 later | 1.08, and 0.86 later |
| All kinds, on new connections | 0.07 of a core | 0.13 |

**Cause.** Since fa81eaae the door turns no ordinary deployment away while there is room, and so a flood of them passes as load. In the two simulated floods of payments, honest ones are still all admitted, and wait at most a fifth longer.

**The fix for short draws (T4).** They were first listed as having none, until a model checker noticed that the flood's keys run nothing, and racing companies do. All doors now count the `short-of-funds` refusals of payers who have run nothing in 20 s (`Overdrafts`).
While those pass 200 a second, such a payer's short draw is answered at the door, as a lack of fuel always was. `FloodTest.drawsThatAreBoundToBeRefusedAreThrottledFromManyKeys` has 0.3.0's flood and bound.
On four real validators, offered 1,000 such draws a second for 12 s, 2,619 got in, and all 1,200 honest deployments were served.
The cost: during such a flood, an honest but idle payer who overdraws is told `short-of-funds` by the door, with no certified refusal.
What remains: a flood whose keys each pay for a run every 20 s, or that earns another refusal, is limited only by each key's share.

**Two more tests were loosened (T12).** `LateCallsTest` once demanded that late bids be limited, and now that all 600 get their refusal, as the promise below requires. A test that a lane of valid but wasteful entries is held back was removed with that rule.
Clients can make an honest lane look so, by sending it what is bound to be refused. A lane with an invalid entry is still held back (`LaneConductTest`), and a liar's valid waste gets only its lane's turn (`LyingLanesTest`).

**Why the other three cannot be met.** Release 0.4.0 promises that no one is turned away while there is room, and its users may rely on that. Each of them can be met only by turning away traffic that it covers:

| Bound | What it would turn away |
|---|---|
| 1,200 a second from one payer | A payer within its documented share of 1,600, such as an exchange's hot purse |
| 0.1 of a core, and 0.07 | What passes them is valid, paid, ordinary deployments, a few a second from each of 1,000 funded payers: byte for byte what honest payers send. The honest peak alone costs more than either |

A rule that knew these floods by their dear half, or by their shared connection, would pass the tests and stop no flood that left those out. That was not done.
What the old bounds were for is tested directly: under each flood no honest payment is turned away, and in the simulator of whole validators none waits over a fifth longer. Whether real cores keep that is [another bug](floods-slow-honest-users.md).
The three tests stay, as expected to fail, so that the difference from 0.3.0 is not forgotten.
