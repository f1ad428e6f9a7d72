# A recovery that also removes a validator can leave the network down

- Ids: `ops5/recovery-that-removes-stays-down`
- Status: fixed
- Found by: a model tester
- Test: [`RecoveryRefusalsTest.aRecoveryMustLeaveAQuorumWhoeverStartsLate`](../../tools/cli/src/test/java/tollgate/cli/user/RecoveryRefusalsTest.java)

Of four validators, 2 and 3 lost their disks, and the recovery removed 2. It ended before 3 had started. All three that stayed were then `catching-up` for good.

**Cause.** A recovery ends on any quorum, leavers included. A lost disk that starts later arrives lost in the next epoch, where it waits for a quorum of ready peers.

**Fix.** Survivors, newcomers and those who took part can all vote in the next epoch. The rest are lost validators that stay, and are no more than a quorum can leave out. `propose`, `approve` and `recover` refuse a recovery if the smaller of those two numbers is more than the next committee can do without.
What validators accept is unchanged, so earlier handovers stay valid.

**Cost.** Such a removal takes a second change. The same survivors and keys can always recover the committee as it is, unless it is too large for one change, at about 550 validators.
