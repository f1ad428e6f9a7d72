# After enough changes of committee, every validator halts for good

- Ids: `operator/handovers-outgrow-their-file`
- Status: fixed
- Found by: a model tester
- Test: [`NetworkFileTest.aFileWithAllTheHandoversThatThereIsRoomForCanBeRead`](../../network/schema/src/test/java/tollgate/schema/NetworkFileTest.java)

**How it showed.** When `handovers.json` passed 16 MiB, which is some 175 changes of 300 validators, all wrote it and none could read it back. Each handover also took longer than the last.

**Cause.** The file was read with the limit for files that people write, and nothing limited what was written. Each move verified every handover three times.

**Fix.** Files with handovers may have 64 MiB. A change that would take them past 56 MiB is refused when it is proposed, approved or submitted, and a recovery past 62 MiB. A process verifies each handover once.

**What remains.** That is about 600 changes of 300 validators, or 25,000 of four, after which the committee is fixed. Each move still writes and reads the whole file. Storing only the seats that change would lift both, but changes a format that clients read.
