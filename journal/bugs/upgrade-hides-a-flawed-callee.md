# The command paid a flawed contract that lay behind a plain upgrade

- Ids: `clients/upgrade-hides-a-flawed-callee`
- Status: fixed
- Found by: a model tester, on real validators of 0.8.0
- Test: [`DeceptionTest.aFlawedContractBehindAPlainUpgradeIsNotPaid`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Seen.** A plain bank was upgraded to pass payments on to a flawed pool. `deploy` paid the bank with no word of the pool.

**Cause.** The review knew every version that can answer a name, but the three walks over imports knew only a service's upgrade.

**Fix.** `RunningContract.answering` lists the versions, and the review, the powers and the walk for `name` all take their imports from it.
A second model tester got past that by upgrading another name of the same program, which shares its money. The upgrades of all its names now count.
