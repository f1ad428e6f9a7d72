# Validators that had just come back kept a dead leader, or unseated a sound one

- Ids: none
- Status: fixed
- Found by: a model developer, by a seeded search
- Test: [`HealingTest.thoseWhoHaveJustRestartedHelpToReplaceADeadLeader`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java), [`HealingTest.oneThatIsCutOffObjectsToNoLeader`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java)

**A dead leader.** For 5 s after catching up, a validator that lacks a link counts as unfit, and blamed no leader. If the leader died then, with no vote to spare, its term ran on to the timeout for a stall. Restarting 13 validators by thirds gave waits of up to 3.9 s.
It now skips a leader that is away once nothing has been final for 500 ms. The longest wait is 2.8 s.

**A sound leader.** A block's wait was counted against the leader even after finalizations had stopped. That only withheld votes until [objections](leader-leaves-out-a-lane.md) came. Then a validator that was cut off objected as its links came back, and waits reached 2.4 s.
Only the wait up to the last finalization counts now, and the longest is 0.8 s.
