# A validator that is merely slow leaves no fault to spare

- Ids: `load/slow-validator-leaves-no-spare`
- Status: fixed
- Found by: a model developer, on 300 real validators
- Test: [`LeapsTest.aSlowValidatorIsStillASpare`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java)

**How it showed.** Slow validators fell hundreds of cuts behind and stopped voting. When others were then killed, within the fault limit, receipts stopped for up to 50 s.

**Cause.** Catching up cost as much as keeping up, so a slow machine never gained.

**Fix.** One that is 1.5 s behind [applies certified changes](../leaps.md) in place of running cuts, and goes on voting.
