# After enough changes of committee, every validator halts for good

- Ids: `operator/handovers-outgrow-their-file`
- Status: fixed
- Found by: a model tester
- Test: [`NetworkFileTest.aFileWithAllTheHandoversThatThereIsRoomForCanBeRead`](../../network/schema/src/test/java/tollgate/schema/NetworkFileTest.java)

**How it showed.** When `handovers.json` passed 16 MiB, which is some 175 changes of 300 validators, all wrote it and none could read it back. Each handover also took longer than the last.

**Cause.** The file was read with the limit for files that people write, and nothing limited what was written. Each move verified every handover three times.

**Fix.** Files with handovers may have 64 MiB. A change that would take them past 56 MiB is refused when it is proposed, approved or submitted, and a recovery past 62 MiB. A process verifies each handover once.

**What remains.** That was about 600 changes of 300 validators, until [later handovers were abridged](handovers-have-a-ceiling.md).
