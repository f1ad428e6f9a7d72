# A third of the validators, restored from images of their disks, can fork history

- Ids: N10
- Status: fixed
- Found by: a model tester
- Test: [`ForkTest.restoredImagesNeverStartASecondBranch`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java)

[A folder that was copied is noticed](restored-backups-fork.md). An image of the device or the machine keeps every file's identity, and the mark beside the key too. So does a folder that was set aside by renaming, while a copy ran, and a running validator's backup that overwrites the same run's files in place and deletes the rest.

**Why it was thought to have no fix.** Take four validators: A, B, C and D. In one run, all lose power at a moment, and A never returns. In another, A, C and D go on from that moment while B is down. Then C and D are put back
to their images of that moment, and A is cut off. B, C and D have the same disks, clocks and messages in both runs. In the first they must go on with no operator, as crashes cost only time. So they go on in the second, which is a fork.
Only something that the restore cannot reach tells the runs apart, such as a counter in hardware.

**Fix.** The argument holds, so one of its premises went: in the first run they now [wait for A, or for their operators](../trusting-a-disk.md). A restore by `rsync -rc`, which had also gone unnoticed, is stopped by the same rule.
