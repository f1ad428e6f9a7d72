# After about 600 changes of 300 validators, the committee can no longer change

- Ids: none
- Status: open
- Found by: a model developer
- Test: [`NetworkFileTest.aCommitteeOf300CanChangeDailyForThreeYears`](../../network/schema/src/test/java/tollgate/schema/NetworkFileTest.java)
- Exposed: large networks that change their committee very often
- Meanwhile: make several changes in one

Every handover is kept in one file, which [once halted the network at 16 MiB](handovers-outgrow-their-file.md). A change that would take it past 56 MiB is now refused, and a recovery past 62 MiB.
Nothing lets old handovers go: each is needed to verify its epoch's receipts from the genesis. Storing only the seats that change would lift the limit, but released clients could not read such a file.
