# Rotating the only archive's key loses all old history

- Ids: `upkeep/archive-key-rotation-strands-history`, `break-saved/leaver-that-missed-handover-strands-history`
- Status: fixed
- Found by: a model tester
- Test: [`BackfillTest.whatNoMemberHasComesFromALeaverWhichIsWaitedForOnceItHasServed`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** The new archive was `ready` with only what the others keep, while the old one ran beside it with everything, and told its operator to stop it.

**Cause.** History came only over links, which join members of one epoch.

**Fix.** What no member has is asked of those who left at the last eight handovers, through `GET /v1/cuts`, which 0.4.0 serves too. It is checked like any batch.
A leaver that has served is waited for until it denies, or all is fetched. An archive waits for every leaver during the epoch's first ten minutes, and warns of any gap that it gives up.
A leaver serves the heights that it has in any phase. At first it had to have reached the last cut, and a model tester showed that one which was down at its handover never could.

**Cost.** An archive that lacks history which no one has is `filling` once for up to ten minutes, if a dead member has just been removed. A leaver that does not answer costs up to 2 s for each gap.

**Rejected.** Refusing such a change. An operator must be able to replace a leaked key in one step.
