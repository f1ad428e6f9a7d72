# `committee recover` takes a survivor whose log of cuts is damaged, and the recovery hangs

- Ids: `break-ops6/recover-accepts-damaged-cuts`
- Status: fixed
- Found by: a model tester
- Test: [`RecoveryTest.aDiskWithADamagedCutDoesNotPassForWhole`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java)

**How it showed.** With one bit flipped in a survivor's `cuts-v1-*`, `recover` exited 0, and all four validators stayed `catching-up`.

**Cause.** `recover` read only the vote log. A start also reads the cuts, and takes a disk with damage in either for lost, so the others waited for a survivor that never counted.

**Fix.** `recover` reads both logs, as a start does, and refuses the survivor.
