# `committee recover` crashed for a validator that was numbered past the founders

- Ids: `break-saved4/recover-fails-in-grown-committee`
- Status: fixed
- Found by: a model tester, who attacked [another fix](api-move-undone.md)
- Test: [`RunbooksTest.oneWhoJoinedAfterTheFoundersCanRecover`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**How it showed.** In a committee that had grown from four to five, the fifth could not join a recovery, so the network stayed down. No release had this.

**Cause.** The check for a founder's move looked up the validator's present number among the founders, even after a handover.

**Fix.** It looks only while the founders are the committee. It costs nothing. No test had run `recover` on a joiner.
