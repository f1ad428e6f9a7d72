# A leader that fills its own cuts can censor a validator for its whole term

- Ids: K39
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`ObjectionsTest.soDoesOneThatFillsItsOwnCuts`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java) is expected to fail

**Seen.** Among seven simulated validators, whose cuts wait half a second to be run, a leader ignores one for 8 s and puts 3 MB a second in its own lane. The victim waits 9.5 s. Without that filling it waits under 5 s.

**Cause.** No one objects while over 1 MiB is final and not certified (`mayHoldBack`). See [journal/bugs/leader-leaves-out-a-lane.md](leader-leaves-out-a-lane.md).

**What did not show it.** Where cuts took no time to run, the victim objected and waited under 3 s, even when two liars offered 12 MB a second and withheld their checkpoint votes. Those liars kept to the usual size of a cut.
