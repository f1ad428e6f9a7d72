# After a switch of rules that left a validator behind, one more fault can stall the network

- Ids: N34, K20
- Status: no fix
- Found by: a model developer, in the simulator
- Test: [`BoundsUnderFaultsTest.aValidatorThatSupportsASwitchAndThenFallsSilentStopsNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: networks in which some validators are not upgraded when the rules switch
- Meanwhile: upgrade every validator before the wait ends; an upgrade also ends the stall

**How it shows.** One honest validator of four is not upgraded, and lets the wait for the switch pass. Another, which supported the switch, falls silent. Nothing is final until the first is upgraded.

**Cause.** A validator that lacks the rules in force is out, and uses up the fault limit.

**Why there is no fix.** Take four validators, of which three announce the rules and the fourth never does. If the fourth is the faulty one, the three must switch in the end, or one liar could block every repair: the promise is that they do so after 3 days.
If the fourth is honest and one of the three is a liar, [every message is the same](../switching-rules.md#counting-support), so they switch then too. A receipt needs three who can run the rules in force, and when the liar falls silent two are left.
Going back to the old rules cannot help once a cut is certified under the new. The wait is what makes the fourth's operator the one at fault.

**Two proposals, weighed for 0.9.0.** One that lacks the rules could go on ordering. But the stall is in results: two are left who can compute one, and a receipt takes three. It could sign theirs, but then a certificate would rest on one honest computation where it promises two.
Or the switch could drop it from the committee. A committee of three bears no fault, so the same silence stalls it. In general, n − 1 members bear as many faults as n only if n is not 3f + 1.
