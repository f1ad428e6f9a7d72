# A power cut after two quick changes of committee stopped the network for good

- Ids: none
- Status: fixed
- Found by: a model tester, in the simulator. No release had it
- Test: [`QuickChangesTest.aPowerCutEverywhereAsTheSecondChangeIsCertifiedLosesNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/QuickChangesTest.java)

**How it showed.** On slow disks, a second change was certified before the first was saved, and then all lost power. Each replayed the first epoch, heard of the third, and went straight there. No one had its state.

**Cause.** The signers of a last checkpoint had synced its cut, but in an epoch that their restart did not know of.

**Fix.** A validator signs an epoch's last checkpoint only once a restart would begin in that epoch.

**Found beside it, by reading.** A first difference took the founders' proofs of possession from each validator's own network file, and no fingerprint covers those, so one with an altered file refused a valid change. They now travel with it.
And a question that the door had put to the ledger during the move came back empty, so its senders were told to try again.
