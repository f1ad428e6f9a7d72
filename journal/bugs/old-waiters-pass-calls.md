# A run that began to wait for room under rules 4 passed long calls after the switch

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`WholeCallsTest.aRunThatHasWaitedForRoomPassesNoCallThoughItBeganUnderRules4`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java)

**How it showed.** In a test, such a run came back into the middle of another's call, which [one that began under rules 5](wait-for-room-splits-a-call.md) does not.

**Cause.** A run was marked when it began to wait, and rules 4 have no such mark.

**Fix (rules 5).** It is marked when it is lent room. One that got its room just before the switch goes on as rules 4 would have had it.
