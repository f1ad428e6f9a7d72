# A running contract that 0.3.0 or 0.4.0 built keeps the flaws of its bytes

- Ids: N3, N4, N5, K2
- Status: open
- Found by: a model, from the list of known bugs
- Test: [`OldBytesTest.aStrangerDoesNotPassForTheDeployer`](../../calculus/machine/src/test/java/tollgate/machine/OldBytesTest.java), [`MeaningTest.aBuiltProgramIsRefusedAsItsSourceWouldBe`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java). [`PassedCallsTest.evenByAnotherSecondLookUp`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aCallThatPassesALongOneDoesNotTakeItsEmptyEntry`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.soDoesOneWithAShortTimeout`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) are expected to fail. So are [`OldCodeTest.aBuyerWhoFallsShortHasNoSale`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java), [`OldCodeTest.andAfterALargeOne`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java)
- Exposed: contracts deployed from an earlier release's bytes
- Meanwhile: run `tollgate name`: if it warns, close the contract and deploy it again

**How it shows.** As the bugs of callers, pools, direct debits, counts and faults in this folder, in contracts that were deployed before they were mended.

**Why there is no fix.** The bytes do not say what was meant. A send on a program's own published name is a hole in one contract, and in another it is how a timer closes the sale. A duplicated state or a shared allowance is written out in the code.
Any new guess would change contracts that work, and validators do not have the source's word for it.

**What was done.** `deploy` applies the prover's checks to a built program's bytes, so those that they catch are not deployed again by mistake. Rules 5 mend what the machine can: time, keys, and an upgrade's state after a fault.
`name`, `terms`, and `deploy` of a call apply those checks to the running contract, prove its source again, and warn ([`TermsTest`](../../tools/cli/src/test/java/tollgate/cli/user/TermsTest.java)). The checks that need arguments are skipped for a contract from before rules 6. Its pins are not known either, so its imports are taken to be any programs, and the warning says "may". At first they were taken to be harmless, and a model tester got no warning of a 0.5.0 contract that spends its deployer's money (`TermsTest.soIsAFlawThatDependsOnImportsWhichAreNotKnown`).

**Reopened.** A model reviewer found that the argument against any fix falls short: the bytes cannot change, but `sign`, `submit` and the libraries could warn as `name` does.

**Done in 0.7.0.** `sign` and `submit` refuse bytes that `deploy` would, unless `--allow-faults` is given (`TollsTest.flawedBytesOfAnEarlierReleaseAreNeitherSignedNorSubmitted`). `submit` still reports one that has run. A Java draft refused them already.
TypeScript cannot run the checks, so it refuses every plain file from before 0.6.0 until `tollgate build` has checked it, which keeps its bytes (`conditions.test.ts`). Neither library judges the program of a deployment that it only co-signs.

**Why rules 7 cannot protect the rest.** Each of the four tests has a twin with the same bytes that means the opposite. `relay.rho` with a harmless `sweep` is a sale that anyone may close. A short timeout that fires while an entry is away is what a contract with a real timeout wants.
Making a second look-up, or a passing call, wait for every entry in hand lets two calls wait for each other, or one endless call hold all others. These were weighed, and not built.

**Kept open,** since a model reader found that a fix is not ruled out. Waiting was weighed and not built.

**Done in 0.8.0.** Neither library co-signs a deployment that was written elsewhere until it has passed the checks of a new one (`DraftTest.norIsItCoSigned`, `signing.test.ts`).

**The same holds for 0.7.0's contracts.** [A split's `else ()`](empty-else-waives-a-price.md) still sells for 99 what costs 100. [A total](turnover-overflows.md) that a stranger has driven up still overflows a product, and the seller gets none of the pot.
Those two tests build such sources with today's compiler, with its checks off, and deploy them under rules 7.

**Done in 0.9.0.** [Neither library pays](libraries-pay-a-flawed-contract.md) a running contract that the command would refuse. The review refuses each of the four kinds above: the stranger (`OldBytesTest`), the split (`FlawedCalleeTest`), the total (`OldFlawsTest`), and, when we ran it on them, the two contracts of `PassedCallsTest` whose entries can be taken.
