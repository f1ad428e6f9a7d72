# An archive that was killed in a quiet spell lost cuts below its hold

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`LastCopyTest.soDoesOneThatLostPowerInAQuietSpell`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Seen.** An idle archive was killed 85 s after its last restart point, and stayed away for 150 s. It lacked the cuts from 326 to 383 for good, and `replay` stopped there.

**Cause.** It told its sources how far it had cuts in memory. We had thought that [the hold](../holding-cuts.md), a minute lower, covered whatever a crash could take. But an idle node syncs only every 100 s.

**Fix.** An archive syncs its cuts and receipts every 10 s, and tells only of what is synced. A source never moves a hold past that.

**Cost.** Those syncs, and smaller chunks of idle cuts, which compress less well.
