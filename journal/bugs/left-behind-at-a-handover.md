# A member that trails at a handover loses its ledger

- Ids: none
- Status: fixed
- Found by: `RandomHandoversTest`, when another change moved its timing
- Test: [`LeftBehindTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LeftBehindTest.java)

**Seen.** A leader that garbled its frames kept one sound member of four six cuts behind. The others handed over and left. That member stood still for 5.6 s, dropped its ledger, and fetched a snapshot.

**Cause.** Links join only validators of one epoch, so no one answered its requests for the last cuts, though all still had them for followers.

**Fix.** Once it knows the handover, `LastCuts` asks the members' APIs for them as a follower would. It passes them to consensus only when their hashes lead to the cut that the handover names. Over eight pages behind, it still takes a snapshot.

A reader then found that no one checked those blocks' signatures, for which peers would blame whoever served them on. `LastCuts` now does, and `itTakesNoBlockWithAForgedSignature` fails without that.

**Without the fix.** The test counts a fetched snapshot.

**A test that changed with it.** `RandomHandoversTest` listed by seed the runs that end in [the wait for `resume`](restart-of-many-needs-resume.md), and ran the others with no operator. Which runs do so depends on timing: before this fix, four of 40 seeds of four validators did not finish, and with it seed 3 drew two restarts and a wipe. Now every run has an operator, who acts only if the story's own harms have made that bug's stated condition. Any other stall fails. `RestoredDisksTest` still holds that bug as an expected failure.
A model that did not write the change judged it **looser:** seven runs had to finish unaided, and now none must. So `andNeedsNoOperatorUnlessMostHaveRestarted` now plays nine runs with no operator at all. They leave out only the harms that would make that condition.
