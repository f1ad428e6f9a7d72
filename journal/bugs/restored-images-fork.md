# A third of the validators, restored from images of their disks, can fork history

- Ids: N10
- Status: no fix
- Found by: a model tester
- Test: [`ForkTest.restoredImagesNeverStartASecondBranch`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java)
- Exposed: networks where a third or more are restored from disk or machine images at once
- Meanwhile: wipe a disk rather than restore it

[A folder that was copied is noticed](restored-backups-fork.md). An image of the device or the machine keeps every file's identity, and the mark beside the key too. So does a folder that was set aside by renaming, while a copy ran, and a running validator's backup that overwrites the same run's files in place and deletes the rest.

**Why no fix is possible.** Take four validators: A, B, C and D. In one run, all lose power at a moment, and A never returns. In another, A, C and D go on from that moment while B is down. Then C and D are put back
to their images of that moment, and A is cut off. B, C and D have the same disks, clocks and messages in both runs. In the first they must go on with no operator, as crashes cost only time. So they go on in the second, which is a fork.
Only something that the restore cannot reach tells the runs apart, such as a counter in hardware.

It takes more failures than the fault limit allows. Whoever sees both branches stops, and keeps the evidence.
