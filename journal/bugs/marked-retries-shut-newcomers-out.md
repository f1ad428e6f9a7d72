# A flood that marks itself as retries goes before honest newcomers

- Ids: `api/K37-marked-retries-shut-newcomers-out`, K37
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** Run four validators on one core. Keep their doors flooded with a little junk. Send paid deployments that were never sent before, marked `retry=true`, each request on a new connection. Honest newcomers send the same deployments unmarked. Compare them with a part of the flood that goes at their pace.

**Expected.** The mark gains nothing.

**Seen.** 62% of the flood got in, and 24% of the newcomers. The rest were told `busy`.

**Cause** in 0.6.0 (read). network/validator/src/main/java/tollgate/validator/door/Door.java:87 believes the mark. At a flooded door, Gate.java:135 then spares it a stranger's shorter wait, and Gate.java:153 lifts the limit on retries.
