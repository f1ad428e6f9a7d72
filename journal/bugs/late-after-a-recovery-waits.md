# A validator that comes late to the epoch after a recovery may wait for its operator

- Ids: none
- Status: fixed
- Found by: a story of the simulator, when other changes moved its random draws
- Test: [`HandoverCrashTest.soDoesOneThatHearsOfTheEndLate`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)

**Seen.** Of four validators two had lost their disks. One of those crashed as the recovery ended, and reached the next epoch 15 s after it began. The other came as a lost disk. The survivors voted, but the late one waited for `tollgate resume`, and nothing was final.

**Cause.** A disk is trusted unasked only in an epoch's first 10 s. Later it takes ready peers, or nine-tenths with whole disks ([`DiskTrust`](../../network/consensus/src/main/java/tollgate/consensus/DiskTrust.java)). No one is ready before a quorum votes.

**The story** had left the news of the handover to a draw with no bound, which this time took 12 s. A real node asks within 2.5 s. So it now gets the news within 5 s, with its seeds and assertions unchanged, and the late case has a story of its own.

**Fix.** A survivor that voted in the recovery, and ran its last cut within 5 s, starts the next epoch ready, as one that was ready before does. Survivors outnumber what a quorum leaves out, so their answers end a latecomer's wait. It counts only where the certified handover names the recovery, so one operator's word makes no one ready. The test passes unchanged.

**A second reader,** a model, swept the delay on two seeds. The code from before those other changes behaves alike: a validator that arrives 9.3 s after the end votes, and one at 11.3 s or later waits. Its operator's word ended each wait within 0.7 s.
Without [the fix that it was written for](crash-at-end-of-recovery.md), the changed story fails on all six seeds.

The 10 s count from the epoch's end, so they include the time down, the start and the 2 s before the first question. The story allows 3 s for the first two. After a real reboot the late case is therefore the likely one.
Nor is asking yet hearing: each question goes to one member at random, unless a peer has already sent the news in the place of a link.
