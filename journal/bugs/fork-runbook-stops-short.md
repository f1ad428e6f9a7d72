# The runbook's mending of a fork left the network stalled

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`ForkTest.theRunbookMendsItWithDefaultSettings`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java), for the validators' steps

**Seen.** After the last step the validators waited for `resume`. Followers of the dropped branch stayed `forked` until they were emptied.

**Cause.** Both are right: emptied disks are no witnesses, and a node never changes branch by itself. The runbook named neither, and its only story ran with `outwaitSilence`.

**Fix.** The runbook has both steps. No code changed.
We then mended a fork of four real validators and an archive, in which only the dropped branch had a handover. Its validator said `catching-up` and its archive `stale`, not `forked`, and the archive still served that handover. Both were ready once emptied. The runbook now says so.

**Cost.** None.
