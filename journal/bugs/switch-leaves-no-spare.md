# After a switch of rules that left a validator behind, one more fault can stall the network

- Ids: N34
- Status: open
- Found by: a model developer, in the simulator
- Test: [`BoundsUnderFaultsTest.aValidatorThatSupportsASwitchAndThenFallsSilentStopsNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: networks in which some validators are not upgraded when the rules switch
- Meanwhile: upgrade every validator before the wait ends; an upgrade also ends the stall

**How it shows.** One honest validator of four is not upgraded, and lets the wait for the switch pass. Another, which supported the switch, falls silent. Nothing is final until the first is upgraded.

**Cause.** A validator that lacks the rules in force is out, and uses up the fault limit. [No threshold](../switching-rules.md) tells a slow operator from a liar who would block the switch for ever. Nothing more was tried.
