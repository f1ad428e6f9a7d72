# With one of four down, one restart as another is replaced stalls the network until `resume`

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RestoredDisksTest.norDoesOneAtAReplacement`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** A change replaced one of four while a second was down. A third was killed between the epoch's last cut and its signature, and started again. It waited for the second, and no receipt came until `resume`.

**Cause.** A restarted disk needs two ready peers of four. [A member that stays](one-restart-at-a-handover-needs-resume.md) answers as ready before the first cut, but a joiner does not.

**Fix.** A joiner answers as ready too, once it has [shown with no clock](many-joiners-wait-for-an-absent-member.md) that no earlier run of its key has voted in the new epoch. Without that it would bear out other old disks.

**Cost.** No more than that fix's.
