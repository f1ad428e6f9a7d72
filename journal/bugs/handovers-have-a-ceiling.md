# After about 600 changes of 300 validators, the committee can no longer change

- Ids: none
- Status: open
- Found by: a model developer
- Test: [`NetworkFileTest.aCommitteeOf300CanChangeDailyForTenYears`](../../network/schema/src/test/java/tollgate/schema/NetworkFileTest.java), [`handovers.test.ts`](../../clients/typescript/test/handovers.test.ts). [`HandoverListTest.aCommitteeOf300CanChangeDailyForTwelveYears`](../../network/schema/src/test/java/tollgate/schema/HandoverListTest.java) is expected to fail

**Cause.** Every handover is kept in one file, each with its whole lineup. That [once halted the network at 16 MiB](handovers-outgrow-their-file.md), and then changes were refused at 56 MiB.

**Fix.** Past 16 MiB, a handover lists only the seats that the one before lacks. We had rejected that since released clients could not read it, but 0.4.0 cannot run a network with so large a file anyway. Smaller files are unchanged.
`committee follow` also failed on an unchanged file of over 16 MiB, and no longer does.

**What remains.** Each epoch's keys are needed to verify its receipts, so every process holds them, and there must be a limit. It is now 4,000 changes of 300 validators, or one a day for 11 years. Such a network was tested only as a file.
A start verifies every handover, and each handover rewrites the file.

**Still open,** since the ceiling was only raised. To remove it, a network file must be able to start from a recent certified epoch, and fetch older handovers on demand. That changes the file's format and both libraries.
