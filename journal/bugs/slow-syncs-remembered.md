# Disks that had been slow kept timeouts stretched

- Ids: none
- Status: fixed
- Found by: a model tester, by reading, and a model developer, in the simulator
- Test: [`PacemakerTest.aLeaderThatWasPausedWhileDisksWereSlowIsReplacedSoonAfterTheyAreQuick`](../../network/consensus/src/test/java/tollgate/consensus/PacemakerTest.java)

**How it showed.** All syncs took 5 s, the leader was paused, and the disks recovered. It was replaced 26 s later. No release had this: it came with [following slow disks](slow-disk-outlasts-timeouts.md).

**Cause.** Only a vote timed a sync, and none is cast under a paused leader until the timeout.

**Fix.** While its syncs take over 150 ms, a validator that has synced nothing for a second writes an entry with no meaning, and times that. Every release reads that entry.

**Cost.** On a disk that stays slow, a vote may wait behind that sync.

**Wrong guess.** Most timings do not show it, since some vote is still pending and its sync is quick. The first two tests passed without the fix.

**Rejected.** Letting the figure expire. A disk that is still slow would then seem quick between votes.
