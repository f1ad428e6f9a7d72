# A lying leader could have honest relays ignored, and stretch its own timeout

- Ids: `tester/forged-mandate-blames-relays`
- Status: fixed
- Found by: a model tester, by reading, and then in the simulator, before any release had stand-ins
- Test: [`StandInTest.aLeaderCannotHaveHonestRelaysBlamedForAMandate`](../../tools/sim/src/test/java/tollgate/sim/stories/StandInTest.java), and `aLeaderThatMakesNoCutsGainsNoTimeByHandingItsTermToItself`

**How it showed.** A leader of 13 gave some members a true mandate for its own term, and then cuts with a forged one. Six of the twelve others were ignored by some of their peers for 10 s, two honest terms were cut short, and cuts came at half their pace.
A leader that made no cuts kept its term for 842 ms instead of 537, by handing it to itself.

**Cause.** A relay that holds a term's mandate verifies no other, but passed on the one that came with the cut. And every mandate restarted the timeouts and undid the verdict on its term, even one that the leader had signed alone.

**Fix.** A relay passes on the mandate that it holds. Only a quorum's mandate restarts anything.
