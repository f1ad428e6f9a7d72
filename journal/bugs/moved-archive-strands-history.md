# Rotating the key of an archive that has moved loses all old history

- Ids: `operator/moved-archive-strands-history`
- Status: fixed
- Found by: a model tester
- Test: [`MovedValidatorsTest.aLeaverIsStillFoundWhereAnEditHadMovedIt`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java)

**How it showed.** The successor asked the leaver at the address from before its move, gave up after ten minutes, and turned `ready` without the old receipts.

**Cause.** A network file kept edited addresses only for present members, so following the handover dropped the leaver's.

**Fix.** They move to `leaversAddresses`, and stay there. Earlier releases ignore that field.
