# A crash as an epoch ends leaves the next committee with no state, for good

- Ids: `record/handover-crash-loses-state`, `operator/damage-at-handover-strands-validator`
- Status: fixed
- Found by: a model tester
- Test: [`HandoverCrashTest.thoseWhoStayHaveTheLastStateThoughAllCrashAndTheLeaverNeverReturns`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)

**How it showed.** Three of four were killed as the handover was certified, and the fourth, which was leaving, a moment later. The three entered the new epoch with no state, and stayed `restoring`.

**Cause.** They had signed the last checkpoint while its cut's finalization was only in a buffer. After the kill they could not finalize it again in the 3 s after which a validator with nothing to run moves on.
The new epoch then deleted the old one's votes and cuts.

**Fix.** The argument was that a signer who stays has the state, or replays to it. Each step of it now holds:

- The last checkpoint is signed only once its cut and the finalization are synced.
- A handover proves its last cut final to whoever holds that cut, as one that only voted for it does.
- Once the handover is known, a fetch is given up, and the validator replays from its own disk. Saving, and reopening after damage, count as having something to do.
- An epoch's votes and cuts are deleted only when a state of a later epoch is on the disk.
- A restart between saving the last state and moving on used to delete that snapshot as uncertified, since its checkpoint shows a seal and not its cut. It is now kept.

A hang went with it. A ledger that was dropped between running the last cut and getting its certificate waited for ever. The handover's certificate is now offered again, and the 3 s apply in any case. `oneThatFindsDamageAfterRunningTheLastCutStillMovesOn` shows that.

**Cost.** Two syncs more at each handover.

**On the way.** The fix shifted the simulator's random stream, and one seed of `receiptsHardlyPause…` then failed: a leader had judged itself remote from six jittery round trips, and gave up its term.
That happened in 3 seeds of 150. `Placement` now waits for ten round trips, and it happens in none.
