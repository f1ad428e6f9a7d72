# The door calls a deployment `invalid` that runs after a switch of rules

- Ids: `commands/x1-invalid-then-runs`, X1
- Status: fixed
- Found by: a model tester
- Test: [`SwitchingRulesTest.aProgramThatOnlyTheNewCheckerReadsIsTurnedAwayUntilTheSwitch`](../../tools/sim/src/test/java/tollgate/sim/stories/SwitchingRulesTest.java), [`AdmittedTest.aProgramOfAVersionThatNoReleaseKnowsYetIsNotCalledInvalid`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java)

**How it showed.** Under rules 3 a payment with a long window was `invalid`. The payer paid anew, and the first ran after the switch.

**Cause.** A limit of the rules in force was reported as a fault of the bytes.

**Fix.** A window or a program version past the rules is `not-admitted`, with the reason `later-rules`. That covers versions which this release's checker does not know, since a window can outlast an upgrade.

**Cost.** Junk whose first byte is a high version is not called invalid. It still counts against its connection. Validators of 0.4.0 answer as before.
