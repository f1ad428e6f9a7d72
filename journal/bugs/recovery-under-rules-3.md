# A recovery during the upgrade from 0.3.0 makes no handover for three days

- Ids: `operator/recovery-under-rules-3-leaves-no-trace`
- Status: fixed
- Found by: a model tester
- Test: [`SwitchingRulesTest.aRecoveryWaitsForNoAbsentValidatorToGetTheRulesThatItsHandoverNeeds`](../../tools/sim/src/test/java/tollgate/sim/stories/SwitchingRulesTest.java)

**How it showed.** The network went on, on the survivors' word, but stayed in its epoch. The recovery did not show, and its adds and removes waited.

**Cause.** An epoch can end only under rules 4, and the switch waited for the machine that was gone.

**Fix.** Under a recovery's order a validator waits for no one before rules 4. A quorum holds that order, so the switch and then the handover come within seconds. Later rules are waited for as usual.

**Rejected.** Refusing the recovery. A halted network cannot switch, so it would have had no way back.
