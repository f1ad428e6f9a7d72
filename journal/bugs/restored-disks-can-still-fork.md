# Images of over half the disks, on rebooted machines, can fork history

- Ids: K4
- Status: no fix
- Found by: a model, reading the records of 0.6.0
- Test: [`RestoredDisksTest.imagesOfEveryDiskBeginNoSecondHistory`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) and [`RestoredDisksTest.norDoesOneThatHearsNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) are expected to fail. [`RestoredDisksTest.norDoTheyOnMachinesThatStayedUp`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) holds what was mended
- Exposed: over half of a present or past committee, restored from images on rebooted or other machines, while all who saw more are silent. A third, if operators `resume` them or set `outwaitSilence`, or if the images hold a recovery order that names them. [A few other restores](../../network/node/README.md#old-and-copied-disks), such as of a renamed folder, keep all births and count as images
- Meanwhile: never restore a validator's disk. Keep its key on another volume than its data

**Why there is no fix.** A process acts only on its files, its machine's memory, its clock and the messages that reach it. Take a quorum Q of the committee at a moment t, and two runs:

1. At t the power fails everywhere. Q comes back at time u, and nobody else has anything to tell it.
2. At t an image is taken of all that Q has on its disks. The network goes on, certifies a payment, and perhaps hands over. At u the images are started on rebooted machines, and whoever remembers more is silent.

Q has the same files, with the same times of birth and marks, the same empty memory, the same clocks and the same messages. So it does the same in both.
If Q is the whole committee, the promise that it survives a power cut makes it go on in the first run, and so it forks in the second. The founders of a committee that has since grown are such a Q.
Members that were merely down since t need no image, which is why over half is enough. Only memory that no image holds and no reboot clears could tell, such as a signer that keeps its last vote.

For a smaller Q we can choose, and [choose to wait](restart-of-many-needs-resume.md). `resume`, `outwaitSilence` and a recovery order are the operator's word that this is the first run.

**What lay outside that argument, and is fixed.** A model reviewer found that we had claimed it for too much. [Each difference between the runs](../trusting-a-disk.md#what-speaks-against-a-disk) now stops the vote:

| Restore | What differs |
|---|---|
| By any tool, to any path, with no reboot | The trace holds a vote that the disk lacks |
| Of the data, but not of the key's folder | `KEY.voted`, of this epoch or a later one |
| File by file, even of every validator | The files' births |

A key that voted meanwhile on another machine, under another user or in 0.6.0 left no trace here, so that is as a reboot.
