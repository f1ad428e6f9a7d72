# After any handover, edited addresses in the network file are ignored in silence

- Ids: `operator/move-ignored-after-handover`
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Cause.** After a handover the addresses came from its binary proof, and the readable `validators` were only the founders.

**Fix.** A file with handovers also has `addresses`, a copy of the present committee's that can be edited. Validators, the command and both libraries use it, and the next change certifies it.
Each founder's entry there has a check of its entry under `validators`, so that validators, the command and the Java library take an edit of that too. Two edits that disagree are refused.

**Cost.** One more field, which earlier releases ignore. A file that 0.4.0 wrote gains it with `committee follow`, and until then edits of it are ignored as before.

**Rejected.** Preferring the founders' entries. One that differs from the handover may be an edit, or the address that the handover replaced.
