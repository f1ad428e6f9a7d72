# A survivor whose folder was moved after `recover` stalled the recovery, and `resume` refused

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`RestoredDisksTest.unlessTheirOperatorsResumeThem`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** Two of four lost their disks. After `committee recover`, one survivor's folder was copied to a new place. No receipt came, no log said `WAITING`, and `resume` answered that no validator was waiting.

**Cause.** [A copy's answer is no survivor's](backup-repeats-a-recovery.md), so the lost disks stayed lost. A validator counted as waiting only beside a quorum that was not lost.

**Fix.** A named survivor that is a copy says `WAITING` once a quorum has answered, lost or not. `resume` then makes it a survivor again, for that process alone. As with any copy, all must have answered, or else the refusal says which file to delete.

**Why it still takes an operator.** A moved folder has the same files as a backup that holds the order, and that forked.

**Cost.** None.
