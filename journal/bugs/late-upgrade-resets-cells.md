# An upgrade that was built during an earlier one's notice resets live cells

- Ids: `contracts/late-upgrade-resets-cells`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ServiceUpgradeTest.codeThatWasBuiltBeforeTheLastUpgradeResetsNoCell`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)

**Seen.** A counter that version 2 had added went back to 1, and the next job overwrote one of 5,000.

**Cause.** An upgrade's entry fills the cells that were new when it was compiled. Nothing tied it to the code that it replaced.

**Fix.** Under rules 7, `Succession.harm` wants an entry that only assigns cells which the code in force lacks. The ledger asks at the posting, and again when the code is due, for what rules 6 let in. That also refuses a first version, whose entry is `on start`. A hash of the replaced code was not added: it changes the format, and protects nothing that is signed already.

**Cost.** Such an upgrade must be built again.
