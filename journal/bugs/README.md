# Bugs

One file for each bug, or for several with one cause: who found it, how it showed, its cause, its fix and its test. The testers are models.
An id with a slash names a tester's find. K1 to K65 were known when 0.6.0 was released. N1 to N69 were known when 0.4.0 was released, A to H came from a review of its code, and X1 to X18 were contradictions in its manual.
An open bug's test, if it has one, is expected to fail, and fails the build once it passes.

## Open

| Bug | Ids | Test |
|---|---|---|
| [In a large committee, a deployment sent to a validator that has just been cut off waits past 2 s](cut-off-door-admits.md) | N29, K43 | [`BoundsUnderFaultsTest.soItIsInACommitteeOf200`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) is expected to fail, and `soIsOneThatIsSentAsTheLinksFail` passes |
| [A deadline can beat a call that is slow in another contract, and a flood of timers fires late](deadline-beats-endless-call.md) | N40, K41 | [`DeadlineTest.aCallThatWasAcceptedInTimeComesFirstHoweverLongItTakes`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) is expected to fail. [`DeadlineTest.butOnlyForAWhileAfterItWasAccepted`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java), [`DeadlineTest.andItHoldsUpNoLaterCaller`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java), [`DeadlineTest.aJamDoesNotPostponeADeadline`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) pass |
| [Among 300 validators, the dearest programs get in at under one a second](dearest-programs-collide.md) | none | [`CommitteeTest.soItDoesOnceTwoHaveEnteredTogether`](../../network/validator/src/test/java/tollgate/validator/door/CommitteeTest.java) is expected to fail |
| [An early end dropped a stored service's timer, and its `else` with it](early-end-drops-a-stored-timer.md) | none | [`OutlivingTimersTest`](../../ledger/state/src/test/java/tollgate/state/OutlivingTimersTest.java). [`OldCodeTest.aTimerThatTwoPlacesCouldHaveSetTakesItsElse`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java), [`OldCodeTest.aTimerOfReplacedCodeGetsItsTurnOrItsElse`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java), [`OldCodeTest.anElseThatOnlyTellsRunsThoughItsLocalsWereNotKept`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java) are expected to fail. [`OldCodeTest.norIfItsElseUsesALargeLocal`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java) passes |
| [The explorer verifies nothing](explorer-shows-the-ledgers-types.md) | K18 | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts): "a balance that its validator has changed is not shown" is expected to fail |
| [A deployment of a final block can end without running](final-deployment-may-never-run.md) | none | [`FinalButNeverRunTest.evenIfTheQueueIsLong`](../../ledger/state/src/test/java/tollgate/state/FinalButNeverRunTest.java) is expected to fail. [`FinalButNeverRunTest.evenIfItsWindowHasClosed`](../../ledger/state/src/test/java/tollgate/state/FinalButNeverRunTest.java) covers the part that is fixed |
| [Calls that are refused for free can hold any service, at one call a cut](free-calls-hold-any-service.md) | `free-calls-hold-any-service` | [`QueueDrainsTest.norDoCallsOfAWrongTypeThatImportALittleLess`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java) is expected to fail. These cover the part that is fixed: [`QueueDrainsTest.callsThatTakeTurnsAtVastImportsHoldNoLineForLong`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java), [`WaitingTest.freeCallsThatTakeTurnsAtVastImportsHoldNoLineForLong`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A stranger who fills the ledger stops other services' new rows](full-ledger-stops-new-rows.md) | none | [`NoRoomTest.aStrangerWhoFillsTheLedgerStopsNoOtherService`](../../ledger/state/src/test/java/tollgate/state/NoRoomTest.java) is expected to fail |
| [A leader that keeps the queue full can keep out a large block for its term](full-queue-excuses-a-censor.md) | none | [`UnrunTest.aFullQueueExcusesNoCensorOfALargeBlock`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java) is expected to fail |
| [At full load, a change of committee makes the furthest region wait over 2 s](handover-makes-payments-wait-twice.md) | none | [`HandoverTest.atFullLoadNoSecondsP99IsOverTwoSeconds`](../../network/consensus/src/test/java/tollgate/consensus/HandoverTest.java) is expected to fail |
| [After about 600 changes of 300 validators, the committee can no longer change](handovers-have-a-ceiling.md) | none | [`NetworkFileTest.aCommitteeOf300CanChangeDailyForTenYears`](../../network/schema/src/test/java/tollgate/schema/NetworkFileTest.java), [`handovers.test.ts`](../../clients/typescript/test/handovers.test.ts). [`HandoverListTest.aCommitteeOf300CanChangeDailyForTwelveYears`](../../network/schema/src/test/java/tollgate/schema/HandoverListTest.java) is expected to fail |
| [Each ended service leaves a record for good](kept-labels-fill-the-ledger.md) | none | [`AfterTheEndTest.norDoLaterOnes`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java) is expected to fail |
| [Lying leaders in a row add up, past the 5 s in which finality should resume](leaders-in-a-row.md) | N24, N33, K36 | [`BoundsUnderFaultsTest.soDoThirteen`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) is expected to fail, with a silence of about 8 s. These pass: `soDoSevenOfThem`, [`LeadersInARowTest`](../../network/consensus/src/test/java/tollgate/consensus/LeadersInARowTest.java), [`BoundsUnderFaultsTest.liarsWhoLeadInARowCostFiveSecondsInAll`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BoundsUnderFaultsTest.aLiarGainsNoTimeByThoseWhoLedBeforeIt`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [One payer's many services put off everyone's timers](many-services-hold-up-timers.md) | `ledger/one-payers-services-hold-up-all-timers` | [`CutSharesTest.manyServicesWithDearTimersHoldUpNoCheapOne`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) passes, and [`CutSharesTest.norADearOne`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail |
| [Timers that each set two more hold `on end` off](multiplying-timers-hold-off-the-end.md) | none | [`ServiceEndTest.timersThatEachSetTwoMoreDoNotHoldOffTheEnd`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) is expected to fail |
| [On a nearly full disk the rate falls to a few a second, and may stay there](nearly-full-disk-stays-slow.md) | K25 | [`SmallDiskTest.theRateFallsByNoMoreThanHalfInASecond`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) covers the part that is fixed. [`SmallDiskTest.theRateComesBackWithNoOperator`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) is expected to fail |
| [When a third fail at full load, the slowest survivor sets the rate](needed-survivor-is-silent.md) | none | [`LeapsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) has the causes that were found. [`SlowMachinesTest.itWouldBeBetterIfItWentOnAtTheOthers`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowMachinesTest.java) is expected to fail |
| [A running contract that 0.3.0 or 0.4.0 built keeps the flaws of its bytes](old-bytes-keep-their-flaws.md) | N3, N4, N5, K2 | [`OldBytesTest.aStrangerDoesNotPassForTheDeployer`](../../calculus/machine/src/test/java/tollgate/machine/OldBytesTest.java), [`MeaningTest.aBuiltProgramIsRefusedAsItsSourceWouldBe`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java). [`PassedCallsTest.evenByAnotherSecondLookUp`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aCallThatPassesALongOneDoesNotTakeItsEmptyEntry`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.soDoesOneWithAShortTimeout`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) are expected to fail. So are [`OldCodeTest.aBuyerWhoFallsShortHasNoSale`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java), [`OldCodeTest.andAfterALargeOne`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java) |
| [At 833 plain deployments a second, starved validators wait longer than those of 0.7.0](plain-load-slower-than-0.7.0.md) | none | none. It compares the times of two releases on real cores |
| [Plain output costs no steps](plain-output-costs-no-steps.md) | K32 | [`CutSharesTest.longPlainOutputCostsMoreThanShort`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail |
| [The checks pass some plain contracts whose payout always faults](prover-trusts-arguments-and-counters.md) | K85 | [`TrustedValuesTest`](../../ledger/state/src/test/java/tollgate/state/TrustedValuesTest.java). Its `behindATestThatTheStateDecides` is expected to fail |
| [On saturated cores, faults within the limit break both bounds on time](saturated-cores-break-bounds.md) | K35 | [`ChangingCommitteeTest.norDoesOneOnMachinesTwiceAsStarved`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), expected to fail |
| [A censor whose cuts are very slow takes over 5 s to replace](slow-cuts-put-off-a-skip.md) | none | [`BrakeTest.evenIfEachCutTakesNearlyASecond`](../../network/consensus/src/test/java/tollgate/consensus/BrakeTest.java) is expected to fail. `andWithinFiveSeconds` passes on twelve seeds |
| [A returning validator can take over 60 s to serve again](slow-return.md) | N23, N28, K33 | [`SlowFetchTest.oneThatHasMissedFewChangesOfALargeLedgerServesInAMinute`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java) is expected to fail, and `oneWhoseLedgerIsColdDoesNotTradeItForAnotherAgainAndAgain` passes |
| [A power cut everywhere silences a loaded network for about 20 s](slow-start-after-a-power-cut.md) | none | none. It is a measure of real machines, and the simulator charges only the costs that it is told |
| [A stranger who listens on an open name can have others' calls on it refused](squatter-has-calls-refused.md) | none | [`SquattersTest.andBesideOneThatHas`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java), [`SquattersTest.aTollDoesNotStopAProgramThatWasBuiltBeforeIt`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java) are expected to fail |
| [The targets for waits and rates are missed](targets-are-missed.md) | none | none. Speed is shown by benchmarks, and [the manual](../../docs/performance.md#repeating-them) says how to repeat them |
| [Some Rholang that ends is refused, or reserves far more than it uses](valid-rholang-refused.md) | N57, K47 | [`OpenBugsTest.aRecursionThatItsAnswersSteerHasABound`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java), [`OpenBugsTest.soHasQuicksort`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java). The second is expected to fail, and so are [`SoundSourcesTest.aTimersElseWhereTheEndOnlyMovesLater`](../../calculus/prover/src/test/java/tollgate/prover/SoundSourcesTest.java), [`SoundSourcesTest.orInAnotherMessage`](../../calculus/prover/src/test/java/tollgate/prover/SoundSourcesTest.java), [`SquattersTest.aLongCallOnAComputedNameRunsWhereNoOneListens`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java) |
| [With no fault, some validators trail at full load, and leave less to spare](validators-trail-at-full-load.md) | none | none. It is a measure of real machines, and the simulator charges only the costs that it is told |
| [A wait for room lets several calls find one entry missing](wait-for-room-splits-a-call.md) | `money/missing-entry-pays-twice`, `break-machine3/late-confirmation-beats-refund`, `break-machine3/timer-finds-entry-missing-twice` | [`WholeCallsTest`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java). [`PartedCallsTest.andIfItDoesNot`](../../calculus/machine/src/test/java/tollgate/machine/PartedCallsTest.java) is expected to fail |
| [One service's waiting messages cost other services' timers their times](waiting-messages-make-timers-late.md) | `waiting-messages-make-timers-late` | [`SameOutcomesTest.evenIfAServiceHasManyMessagesWaiting`](../../ledger/state/src/test/java/tollgate/state/SameOutcomesTest.java) is expected to fail |
| [An archive's heap grows with its age](archive-heap-grows-with-age.md) | none | [`ShelfTest.nothingOfAVolumeThatIsLongUnusedStaysInTheHeap`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) is expected to fail. [`ShelfTest.aShelfKeepsOnlyTheDirectoriesThatItLastUsed`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) covers the part that is fixed |
| [A cut of many payments takes over 100 ms on a cold ledger](cold-cut-of-payments.md) | K45 | none, for the reason below |
| [Filing the names of over a thousand deployments takes a cut past its limit](filing-names-cannot-stop.md) | N41, K45 | [`HeavyTermsTest.aListOfManyOwnersNamesKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |
| [A flood of valid, dear deployments slows honest users](floods-slow-honest-users.md) | N37, K37 | [`CommitteeTest.freightKeepsItsWaitBesideAPaidFloodFromManyKeys`](../../network/validator/src/test/java/tollgate/validator/door/CommitteeTest.java) |
| [A flood of large history reads makes other pages of history wait](history-reads-under-flood.md) | K42, `api/K42-large-reads-hold-small-pages` | [`FloodTest.aSearchOvertakesACrowdThatKeepsComing`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java), [`FloodTest.aSearchOvertakesACrowdThatHasJustCome`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java), [`FloodTest.aSearchOvertakesACrowdWhoseLargeAnswersFoundNoRoom`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java), [`LargePagesTest.aSmallPageIsServedBeforeACrowdOfLargeOnesAndNoneIsRefused`](../../network/validator/src/test/java/tollgate/validator/history/LargePagesTest.java) |
| [A liar who claims old receipts that no one else has delays `ready` by minutes](liar-plays-the-slow-holder.md) | K44 | [`BackfillTest.norIsOneWaitedForWhenAllTheOthersHaveDenied`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), marked as expected to fail |
| [Since 0.4.0 a call to a large contract writes and works more than its tests first allowed](pages-cost-more.md) | T9, T10, K47 | [`RecordsTest.thatBidWritesUnder8000Bytes`](../../calculus/machine/src/test/java/tollgate/machine/RecordsTest.java), [`RecordsTest.aLargeValueIsStoredOnceHoweverManyTermsHoldIt`](../../calculus/machine/src/test/java/tollgate/machine/RecordsTest.java), [`LimitsTest.soItDoesWithCopiesOfOneLargeValue`](../../calculus/machine/src/test/java/tollgate/machine/LimitsTest.java), [`LargeContractsTest.aLargeRegistryTakesAtMostHalfAsMuchWorkAgain`](../../tools/load/src/test/java/tollgate/load/examples/LargeContractsTest.java) |
| [Validators of several cores carry less once they are offered too much](several-cores-carry-less-past-the-limit.md) | K46 | none, for the reason below |
| [Strangers can make a run that outgrows its deposit wait, with its contract's state, for minutes or longer](strangers-hold-a-contract.md) | `ledger/N2-strangers-hold-a-contract`, `break-machine/second-row-skips-rehearsal`, N2, K22 | [`HeldUpTest.norDoesOneThatAsksAnotherProgramWhileItHasTheState`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) is expected to fail. [`HeldUpTest.aCallThatCopiesGrownStateHoldsNoOtherCallerUp`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.norDoesOneWhoseOwnCodeUsesUpItsRoomMeanwhile`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) and [`HeldUpTest.aPayerWhoPutsUpSpareRoomNeverWaitsAndGetsTheRestBack`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) pass |
| [Near or past its limit the network turns honest deployments away, and recovers slowly](waits-near-the-limit.md) | N27, N38, N39, K34 | [`OverloadTest.soTheyAreThreeSecondsAfterAShortOverload`](../../network/validator/src/test/java/tollgate/validator/door/OverloadTest.java) is expected to fail, and [`CommitteeTest.waitsAreAsUsualFiveSecondsAfterABurst`](../../network/validator/src/test/java/tollgate/validator/door/CommitteeTest.java) passes. Both are for N38 |

## Seen, and not explained

Each was a slow run whose cause was not found. None was seen to lose data or give a wrong answer.

| Bug | Ids | Test |
|---|---|---|
| [Two one-core runs on a fresh machine had p99s of 17 and 18 s](fresh-machine-slow-runs.md) | K49 | none, since it was not reproduced |
| [A start at full size in 1 GiB once took over two minutes, or hung](full-size-start-in-a-small-heap.md) | K48 | none, since no hang was seen |
| [A soak left 135,248 unserved, and history's catalogs kept growing](soak-left-many-unserved.md) | K50 | none, since no fault of a validator was seen |
| [At 8,000 services a second on one core, two of six runs fell behind, and none of 0.6.0's](two-of-six-runs-fell-behind.md) | none | none in the suite, since it depends on the machine. Repeat `tools/stages --rate 8000 --seconds 60 --contracts services` |
| [Waits passed 2 s once as a cut-off third rejoined, and once in a rolling upgrade](unexplained-slow-waits.md) | N60, N61, K51 | [`HealingTest.leadersThatAreOnlyHalfLinkedCostNoWaitOverTwoSeconds`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java). None is expected to fail, since the waits were not reproduced |

## Shown to have no fix

| Bug | Ids | Test |
|---|---|---|
| [A liar who stays busy holds up a reader who starts below what anyone keeps](busy-liar-hides-pruned.md) | K23 | [`HistoryTest.aLiarWhoStaysBusyDoesNotHoldUpAFollowerOfAllThatIsKept`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), marked as expected to fail |
| [Money that a contract gives to another, and later pays back, is a payment](money-taken-and-paid-back.md) | `own-money-is-still-a-payment`, K11 | [`ItemsTest.norInALaterReceipt`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java) |
| [A purse that an earlier release bound to a program with imports takes any pins](old-bound-purse-takes-any-pins.md) | none | [`BoundPurseTest`](../../ledger/state/src/test/java/tollgate/state/BoundPurseTest.java) holds the way out. [`OldCodeTest.theKeyOfABoundPurseCannotPayAServiceOfItsOwn`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java) is expected to fail: the key pays all 900 to a service of its own |
| [A network keeps the flaws of its old rules until it switches](old-rules-keep-their-flaws.md) | none | none is expected to fail. Released rules never change, so nothing could make one pass. Each linked bug has a test of its fix |
| [After a restart of most validators, the network can wait for `resume` though a quorum is whole](restart-of-many-needs-resume.md) | K19 | [`RestoredDisksTest.aQuorumComesBackFromAPowerCutWithNoOperator`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [Keys of a past committee can deceive a client with an old network file](retired-keys-deceive-old-clients.md) | K31 | [`HandoverTest`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java) |
| [After a power cut everywhere, a slow clock whose vote is needed holds time back](slow-clock-after-a-blackout.md) | N42, K21 | [`SlowClockTest.aSlowClockHoldsNothingBackAfterAPowerCutEverywhere`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.norDoTwoFastClocksAfterAllHaveStopped`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java) |
| [After a switch of rules that left a validator behind, one more fault can stall the network](switch-leaves-no-spare.md) | N34, K20 | [`BoundsUnderFaultsTest.aValidatorThatSupportsASwitchAndThenFallsSilentStopsNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [The command of 0.5.0 shows too low a deposit, and its clients cannot read cuts with refusals of assets](clients-of-0.5.0.md) | K16 | none: the fault is in released builds |
| [Floods get more into cuts than under 0.3.0, and their tests had been loosened to match](floods-get-more-in.md) | T2, T3, T4, T5, T12, K37 | [`FloodTest.onePayerGetsAtMost1200ASecond`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`WideFloodTest`](../../network/validator/src/test/java/tollgate/validator/door/WideFloodTest.java) |
| [Cuts that everyone has pruned are lost, and a network that lacks some cannot be replayed](pruned-cuts-cannot-be-replayed.md) | K10 | [`LastCopyTest.aListedArchiveThatKeepsUpHoldsNothingThoughItRestarts`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) shows a late archive's gap |
| [Images of over half the disks, on rebooted machines, can fork history](restored-disks-can-still-fork.md) | K4 | [`RestoredDisksTest.imagesOfEveryDiskBeginNoSecondHistory`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) and [`RestoredDisksTest.norDoesOneThatHearsNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) are expected to fail. [`RestoredDisksTest.norDoTheyOnMachinesThatStayedUp`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) holds what was mended |
| [The tools of release 0.3.0 give wrong verdicts on later data](tools-of-0.3.0.md) | N19, K16 | none: the fault is in released builds |

## Fixed

| Bug | Ids | Test |
|---|---|---|
| [After a power cut, a validator that had leapt could not get back to what it had signed](a-leap-was-relied-on-before-it-was-saved.md) | none | [`SkippedHeightsTest.allLeapInTurnAndThenLosePower`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java) |
| [An account file did not find its keys through a link](account-file-loses-its-keys-through-a-link.md) | `account-file-loses-its-keys-through-a-link` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [`account show` said that a revoked key signs for a second purse](account-show-names-a-revoked-key-for-a-second-purse.md) | `account-show-names-a-revoked-key-for-a-second-purse` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [An archive that sees a fork keeps the other branch's cuts](archive-keeps-the-other-branchs-cuts.md) | `archive-keeps-the-other-branchs-cuts` | [`ForkTest.anArchiveKeepsNoCutOfAnotherBranch`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [The audit excused a timely call that was refused as late](audit-excuses-a-timely-call-refused-as-late.md) | K71 | [`ServicesAuditTest.aCallThatWasQueuedInTimeIsRefusedAsLate`](../../tools/load/src/test/java/tollgate/load/audit/ServicesAuditTest.java), and `aLedgerThatQueuesNearlyAllIsClean` beside it |
| [The audit blamed the ledger for refusing a bid behind a queued close](audit-misjudges-a-bid-behind-a-queued-close.md) | none | [`ServicesAuditTest.soMayOneBeInTheCutOfItsCloseOnlyIfThatWasQueued`](../../tools/load/src/test/java/tollgate/load/audit/ServicesAuditTest.java) |
| [The brake keeps a lying leader from being replaced](brake-shields-a-lying-leader.md) | none | [`BrakeTest`](../../network/consensus/src/test/java/tollgate/consensus/BrakeTest.java) |
| [TypeScript never paid a service that was built against an upgraded import](build-against-an-upgraded-import-is-refused.md) | none | [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts) |
| [A block that its bundler had fetched did not reach the next leader](bundler-drops-a-fetched-block.md) | none | [`HostileTest.aSponsorPassesOnABlockThatItHadToFetchAndOnlyOnce`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java) |
| [A busy account's payment with a chosen nonce was never sent](busy-account-can-never-pay.md) | `money/busy-account-can-never-pay` | [`twins.test.ts`](../../clients/typescript/test/twins.test.ts). The Java library has the same change, and no test of it |
| [Under load, a new disk fills no faster than history is made](busy-new-disk-never-fills.md) | `busy-new-disk-never-fills` | [`BackfillTest.heightsOfAFullLoadComeFromAfarFourTimesAsFastAsTheyAreMadeAndOnlyOnce`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`LackedCutsTest.aBusyNewDiskIsReadySoonAfterItServes`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java) |
| [A caller could give a call's arguments false names](call-misnames-its-arguments.md) | none | [`TrailTest.aStandardCallThatMisnamesItsArgumentsNeverRuns`](../../tools/cli/src/test/java/tollgate/cli/user/TrailTest.java) |
| [A guardian can take an account while its cancel waits for a sponsor's funds](cancel-waits-for-funds-outside-its-line.md) | `revocation-refused-as-queue-full` | [`EarmarksTest.aFinishStaysBehindACancelWhoseSponsorWaitsForItsFunds`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.thoughTheThiefFillsThePursesRoomAmongTheDelayed`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [A payment is refused in the cut that runs the one which funds it](chain-of-payments-is-refused.md) | `chain-of-payments-is-refused` | [`EarmarksTest.andForWhatThatOnePaysOn`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [A follower of a follower calls heights of seconds ago pruned](chained-follower-calls-new-receipts-pruned.md) | `chained-follower-calls-new-receipts-pruned` | [`ChainedFollowersTest`](../../tools/sim/src/test/java/tollgate/sim/stories/ChainedFollowersTest.java), [`DenialsTest.followersWaitForASourceThatSeeksUnlessTheyWaitInACircle`](../../clients/java/src/test/java/tollgate/client/DenialsTest.java) |
| [A skipped price compiled if the change went to the caller by a result, a tuple or a cell](change-in-other-words-hides-a-price.md) | none | [`MovesTest.noLaterPaymentHidesASkippedPrice`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [A reopened ledger lost the plain contracts' clock, if none had run yet](clock-is-lost-before-the-first-run.md) | none | [`ExtremeHistoriesTest.aReopenedLedgerHasTheClockOfOneThatHasRunNothing`](../../ledger/state/src/test/java/tollgate/state/ExtremeHistoriesTest.java) |
| [The simulator's club took a queued receipt for a run](club-takes-queued-for-run.md) | none | [`SimulationTest.servicesThatCallCollectSendUpgradeAndEndKeepThem`](../../tools/sim/src/test/java/tollgate/sim/SimulationTest.java) |
| [A payment stood while its order on a computed name bounced](computed-name-pays-without-order.md) | `computed-name-pays-without-order` | [`OffersTest.aPaymentDoesNotOutliveItsOrder`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java). [`SquattersTest.noShopIsPaidWhoseOrderBounced`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java) |
| [After an outage, every door let its whole crowd in](crowds-enter-at-every-door.md) | none | [`WideBacklogTest.afterAnOutageTheCrowdsAtAllDoorsDoNotEnterAtOnce`](../../network/validator/src/test/java/tollgate/validator/door/WideBacklogTest.java) |
| [A deadline beat the short call of a payer with many runs](deadline-beats-a-busy-payer.md) | none | [`WaitingTest.aDeadlineWaitsForTheCallOfABusyPayer`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [One liar's dear blocks make payments wait under honest leaders](dear-blocks-stall-honest-leaders.md) | none | [`DearLanesTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DearLanesTest.java) |
| [A liar's small calls of a program with many names make every payment wait](dear-calls-stall-honest-leaders.md) | `liars/dear-calls-stall-honest-leaders` | [`VerdictsTest.aCheckMakesNoneOfAnEntrysNames`](../../network/validator/src/test/java/tollgate/validator/execution/VerdictsTest.java) and [`IntakeTest.copiesOfACallWithManyNamesShareOneCall`](../../ledger/state/src/test/java/tollgate/state/IntakeTest.java). They count bytes allocated |
| [Payments that wait for funds are queued after their window, and run](delayed-payments-run-after-their-window.md) | `delayed-payments-run-after-their-window` | [`WaitingTest.whatWaitsForFundsExpiresThoughACutHasNoTimeToRefuseItAll`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [Doors turned a revocation away in a full ledger, or behind its own payer](doors-turn-away-a-revocation.md) | `full-ledger-turns-away-a-revocation`, K33 | [`WaitingTest.aPayerWhosePlacesAreAllTakenCanStillChangeItsKeys`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A flawed contract was paid through what an earlier plain upgrade left running](earlier-upgrade-hides-a-flawed-callee.md) | none | [`AuditTest.whatAnEarlierPlainUpgradeLeftRunningIsReviewed`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [A call to a queued service loses its time after 10 s](early-call-loses-its-time-after-ten-seconds.md) | none | [`WaitingTest.aCallKeepsItsTimeHoweverLongItsServiceIsQueued`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A sound service was called false once an upgraded import had ended](ended-import-locks-its-importer.md) | none | [`AuditTest.aServiceCanStillBeCalledOnceAnUpgradedImportHasEnded`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [An ended service keeps all later payments, if one comes in the cut in which it goes](ended-service-keeps-late-payments.md) | `ended-service-keeps-late-payments` | [`AfterTheEndTest.norDoesOneInTheCutInWhichItGoes`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java) |
| [An ended service kept stray assets](ended-service-keeps-stray-assets.md) | `ended-service-keeps-stray-assets` | [`AssetsTest.anAssetThatAServiceDoesNotNameGoesToItsHeirToo`](../../ledger/state/src/test/java/tollgate/state/AssetsTest.java), and the four after it. [`AfterTheEndTest.aLatePaymentDoesNotStayAtItsAddress`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java), [`AfterTheEndTest.norDoesOneInAnAsset`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java), [`AfterTheEndTest.aFrozenHeirIsPaidAtTheThaw`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java) |
| [The explorer misreported refusals, signers and values](explorer-misreports-signers-and-values.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts), [`client.test.ts`](../../network/api/src/test/browser/client.test.ts) |
| [In TypeScript, calls that were read from `feed` lost their arguments' names](feed-loses-arguments-names.md) | none | [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts) |
| [A validator that was still filling called an intent `pruned`](filling-node-calls-intents-pruned.md) | none | [`InquiriesTest`](../../network/validator/src/test/java/tollgate/validator/InquiriesTest.java) |
| [Delayed calls on an account's purse hold its cancel or revocation off](finish-passes-a-delayed-cancel.md) | `finish-passes-a-delayed-cancel`, `revocation-waits-behind-delayed-calls` | [`RecoveryTest.delayedCallsOnItsPurseDoNotHoldACancelOff`](../../ledger/state/src/test/java/tollgate/state/RecoveryTest.java) |
| [An epoch's first cut went through relays that might still be starting](first-cut-relayed.md) | G | [`HandoverTest.theFirstCutGoesToEveryoneAndItsBlocksToTheRelays`](../../network/consensus/src/test/java/tollgate/consensus/HandoverTest.java) |
| [A payment that an account's first key built again paid twice](first-key-pays-twice.md) | `money/first-key-pays-twice` | [`AccountsTest.soDoesOneThatTheAccountsFirstKeyBuildsAgain`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), and its twin in [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [One tiny leap put a snapshot off by ten seconds](first-tiny-leap-puts-off-a-snapshot.md) | none | [`LeapsTest.trueButTinyLeapsDoNotKeepOneFromASnapshot`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) |
| [A `return` in a cell's first value left later cells blank](first-value-return-skips-cells.md) | `contracts/first-value-return-skips-cells` | [`HonestServicesTest.noFirstValueReturnsBeforeTheOthersAreSet`](../../calculus/prover/src/test/java/tollgate/prover/HonestServicesTest.java), and `theAdviceForAFirstValueThatCanFailGivesSoundCode` |
| [A neighbour's forged copy makes a forwarder drop a block](forged-copy-ends-a-stand-by.md) | none | [`SavingsTest.norDoesANeighboursForgedCopyMakeItDropTheSoundOne`](../../network/consensus/src/test/java/tollgate/consensus/SavingsTest.java) |
| [A fork's evidence can lack the certificate for our own cut](forks-evidence-lacks-our-tip.md) | none | [`SavingsTest.aForksEvidenceHoldsTheFinalizationThatWasRiding`](../../network/consensus/src/test/java/tollgate/consensus/SavingsTest.java) |
| [In a full ledger, trials that fail late hold all plain contracts for free](free-trials-hold-plain-contracts.md) | none | [`FullLedgerTest.trialsThatFailLateShareACutAndPayForTheirSteps`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java) |
| [In a full ledger an escrow refunded the shipper although delivery was confirmed](full-ledger-turns-an-escrow.md) | `K3-full-ledger-turns-an-escrow`, K3 | [`WaitingTest.inAFullLedgerADeadlineWaitsForACallThatAwaitsItsTrial`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A door could take a copy of a delayed deployment for a new one](glimpse-takes-delayed-for-new.md) | none | [`GlimpseTest.oneThatWaitsInTheLedgerIsNotNew`](../../ledger/state/src/test/java/tollgate/state/GlimpseTest.java) |
| [A slip could name a guardian whom no one holds](guardian-in-hexadecimal.md) | `guardian-in-hexadecimal` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A validator at half the network's speed sometimes opened its door](half-speed-passes-its-trial.md) | none | [`LeapsTest.aSlowValidatorStaysNearAndShutsItsDoorUntilItKeepsUp`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) |
| [At full load, a new epoch's first leader is skipped](handover-at-full-load.md) | none | [`HandoverTest`](../../network/consensus/src/test/java/tollgate/consensus/HandoverTest.java) |
| [Doors admit heavy calls far faster than they run, until the queue stops all payments](heavy-calls-are-admitted-without-limit.md) | none | [`HeavyCallsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/HeavyCallsTest.java), [`QueueRoomTest`](../../network/validator/src/test/java/tollgate/validator/door/QueueRoomTest.java) |
| [A heavy entry beside a long queue halted every validator](heavy-entry-behind-a-queue-halts-all.md) | `ledger/payout-behind-a-queue-halts-all`, `limits/long-queue-and-a-large-call-halt-all` | [`QueueAtItsLimitsTest.entriesThatOutweighWhatTheQueueLeavesOfACutRunLater`](../../ledger/state/src/test/java/tollgate/state/QueueAtItsLimitsTest.java), and [`ExtremeHistoriesTest`](../../ledger/state/src/test/java/tollgate/state/ExtremeHistoriesTest.java) |
| [An honest upgrade's source was called false](honest-upgrade-called-false.md) | `contracts/honest-upgrade-called-false`, `user/upgrade-posts-code-that-call-then-refuses` | [`HonestServicesTest.anUpgradeOfAServiceWhoseTimerMayAbortHasATrueSource`](../../calculus/prover/src/test/java/tollgate/prover/HonestServicesTest.java), and `soHasOneWhoseImportsFileGivesOtherCostsThanTheLedger` |
| [A node below `minHeight` denies a confirmed deployment on the intent routes](intent-read-ignores-min-height.md) | `intent-read-ignores-min-height` | [`MinHeightTest`](../../network/api/src/test/java/tollgate/api/MinHeightTest.java) |
| [A lane owed for a program that only others had queued](lane-owes-for-others-program.md) | none | [`WaitingTest.aLaneOwesForAProgramOnlyWhileItHasACallOfItQueued`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [With a ledger larger than its cache, a validator cannot leap to the present](large-ledger-leaps-too-little.md) | `large-ledger-leaps-too-little` | [`LongLeapTest`](../../ledger/state/src/test/java/tollgate/state/store/LongLeapTest.java) holds the memory of a long leap. The time was [measured on real processes](../returns-at-full-load.md#a-large-ledger) |
| [In a full ledger, a later call fired a deadline ahead of an earlier timer](late-call-on-trial-passes-a-timely-timer.md) | `late-call-on-trial-passes-a-timely-timer` | [`WaitingTest.aLaterCallOnTrialStaysBehindAnEarlierTimer`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A change of owners whose receipt was late left no account file](late-key-change-leaves-no-account-file.md) | `late-key-change-leaves-no-account-file` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A payment that waits for an earmark is passed by its payer's smaller calls](later-calls-pass-one-that-waits-for-an-earmark.md) | none | [`EarmarksTest.laterCallsDoNotPassOneThatWaitsForAnEarmark`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [A later payment hid a skipped price](later-payment-hides-a-skipped-price.md) | `contracts/later-payment-hides-a-skipped-price` | [`MovesTest.noLaterPaymentHidesASkippedPrice`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [A leader drops the requests of a region whose crew has failed](leader-drops-a-regions-requests.md) | none | [`CrewsTest.aThirdThatPassNothingOnDelayFewBlocks`](../../network/consensus/src/test/java/tollgate/consensus/CrewsTest.java), on twelve seeds |
| [A thief's guardian outlived the replacement of a leaked key](leaked-keys-guardian-outlives-its-replacement.md) | `leaked-keys-guardian-outlives-its-replacement` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`DescriptionTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/DescriptionTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [A validator that trails at a handover runs old cuts for a minute](leap-stops-at-a-handover.md) | none | [`LeftBehindTest.oneThatKeepsUpOnlyByLeapsLeapsToTheHandover`](../../tools/sim/src/test/java/tollgate/sim/stories/LeftBehindTest.java) |
| [Two power cuts lost confirmed receipts for good, with every disk whole](leaps-after-power-cuts-lose-receipts.md) | none | [`SkippedHeightsTest.theServerOfEveryonesLeapLosesPowerToo`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java) |
| [A validator that leaves the committee deletes its last cuts](leaver-drops-its-last-cuts.md) | `leaver-drops-its-last-cuts` | [`RunningHandoverTest.aLeaverKeepsItsLastCutsThoughItsPowerFails`](../../tools/sim/src/test/java/tollgate/sim/stories/RunningHandoverTest.java) |
| [A member that trails at a handover loses its ledger](left-behind-at-a-handover.md) | none | [`LeftBehindTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LeftBehindTest.java) |
| [A liar's entry can declare negative work to every door](liar-declares-negative-work.md) | none | [`QueueDrainsTest.aNegativeNumberInPlaceOfAListDeclaresNoWork`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java) |
| [One validator's word made `account show` name a revoked key](liar-hides-a-replaced-owner.md) | `liar-hides-a-replaced-owner` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [One liar's blocks run honest validators out of heap](liars-blocks-fill-honest-heaps.md) | none | [`LiarsHeapTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LiarsHeapTest.java) |
| [The libraries paid a contract that the command refuses to call](libraries-pay-a-flawed-contract.md) | K8 | [`FlawedCalleeTest`](../../tools/cli/src/test/java/tollgate/cli/user/FlawedCalleeTest.java), [`AuditTest.nothingIsSentToAFalseSourceByAnyWay`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`AuditTest.aLibraryThatHasPaidAServiceStopsOnceAnUpgradeBringsAFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts) |
| [A limited key could not be given a method of `lot/7`](limited-key-cannot-name-a-label-with-a-slash.md) | `limited-key-cannot-name-a-label-with-a-slash` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A limited key signed a file that could never run](limited-key-signs-a-file-that-can-never-run.md) | `limited-key-signs-a-file-that-can-never-run` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [Restored disks fork with no reboot, if systemd has cleared shared memory](logout-lets-restore-fork.md) | `logout-lets-restore-fork` | [`SharedVoteTraceTest.theLastVoteOutlastsALogoutButNotAnErasure`](../../network/node/src/test/java/tollgate/node/host/SharedVoteTraceTest.java) |
| [When a third go silent, a lost cut ends a sound leader's term](lost-cut-ends-a-sound-term.md) | none | [`HealingTest.thoseWhoRejoinLinkByLinkCostTheOthersNothing`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java), on twelve seeds |
| [A bid was refused by a lot that another service's timer was about to extend](lot-is-called-retired-before-its-extension.md) | none | [`TimersInLineTest.aLotIsNotCalledRetiredWhileAnotherServicesTimerMayExtendIt`](../../ledger/state/src/test/java/tollgate/state/TimersInLineTest.java) |
| [Under `nice`, a validator that ran as root raised its background threads above the rest](lowering-a-priority-raised-it.md) | none | [`BackgroundPriorityTest.aThreadThatIsAlreadyLowerStaysSo`](../../network/node/src/test/java/tollgate/node/BackgroundPriorityTest.java) |
| [In a full ledger the merge ran calls](merge-runs-a-call.md) | K87 | [`WaitingTest.inAFullLedgerADeadlineWaitsForACallThatAwaitsItsTrial`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A payment stood while its order bounced, on a name that an earlier caller had left](name-from-a-map-pays-without-its-order.md) | `name-from-a-map-pays-without-its-order`, `name-in-a-closure-pays-without-its-order` | [`KeptNamesTest`](../../calculus/prover/src/test/java/tollgate/prover/KeptNamesTest.java) |
| [`name` said that another could take an ended service's label](name-says-another-can-take-the-label.md) | `name-says-another-can-take-the-label` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [After a third go silent, a needed voter asks them one by one](needed-voter-asks-the-dead.md) | none | [`ElectionTest.aStandInsFirstCutTakesWhatHasWaitedAndNeedsNoFetch`](../../network/consensus/src/test/java/tollgate/consensus/ElectionTest.java), on twelve seeds |
| [A validator on a new disk builds the genesis before it fetches the present](new-disk-builds-the-genesis.md) | `new-disk-builds-the-genesis` | [`ComingBackTest.itBuildsNoGenesisThoughItHasAMark`](../../tools/sim/src/test/java/tollgate/sim/stories/ComingBackTest.java) |
| [A new disk can wait a minute before it fetches any cut](new-disk-waits-for-a-cut-to-age.md) | `new-disk-waits-for-a-cut-to-age` | [`LackedCutsTest.aNewDiskThatHasLeaptDoesNotWaitForItsCutsToAge`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java) |
| [When the last validator stops, the critical alert clears](no-critical-alert-when-all-are-down.md) | `no-critical-alert-when-all-are-down` | [`alerts.test.yml`](../../examples/monitoring/alerts.test.yml) |
| [Five other refusals are tagged `no-room`](no-room-has-six-meanings.md) | none | [`NoRoomTest.aCeilingIsNotTakenForAFullLedger`](../../ledger/state/src/test/java/tollgate/state/NoRoomTest.java), and one assertion in the tests of each other reason |
| [TypeScript stopped paying a service when its import was upgraded](notice-does-not-cover-an-importer.md) | none | [`AuditTest.theReviewOfAnImporterCoversTheCodeThatIsPostedForItsImport`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [One start of an earlier release deleted confirmed receipts](old-release-eats-new-history.md) | `operator/old-release-eats-new-history` | [`DataFolderTest.aFolderThatAReleaseHasWrittenInIsClosedToThoseBeforeIt`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [One bit in the list of a sealed file lost all of its cuts](one-bit-in-a-sealed-file-loses-all-its-cuts.md) | `one-bit-in-a-sealed-file-loses-all-its-cuts` | [`CutLogFaultsTest.oneBitInTheListOfASealedFileCostsAVoterNoCut`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java) |
| [One flipped bit loses some of a validator's cuts for good](one-bit-loses-a-validators-cuts.md) | `one-bit-loses-a-validators-cuts` | [`CutLogFaultsTest.oneBitInAVotersOpenFileCostsOnlyItsChunk`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java), [`CutLogFaultsTest.andThatChunkIsAGapToBeFilled`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java), [`LackedCutsTest.aDamagedChunkIsFetchedAgain`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java) |
| [One queued call could halt all plain contracts for good](one-call-halts-all-plain-contracts.md) | none | [`QueueDrainsTest.runsGoOnThoughLookingAtTheCallBehindThemFillsEachCut`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java) |
| [Behind a proxy, one client's bad requests end the others' streams](one-clients-bad-requests-end-all-streams.md) | `one-clients-bad-requests-end-all-streams` | [`MultiplexerTest.noNumberOfBadRequestsEndsAnotherStream`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java) |
| [One old balance took the last payments out of a day's statement](one-follower-cuts-a-statement-short.md) | `one-follower-cuts-a-statement-short` | [`PaymentReportsTest.anOldBalanceDoesNotShortenAPeriodThatIsOver`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java) |
| [Any one liar in a crew silences it](one-liar-silences-its-crew.md) | none | [`CrewsTest.norDoThoseThatAtOnceTellTheirCrewsToStandDown`](../../network/consensus/src/test/java/tollgate/consensus/CrewsTest.java) |
| [One outage during `ServiceMethod.find` made that method refuse every call](one-outage-breaks-a-java-method.md) | none | [`AuditTest.aLibraryThatHasPaidAServiceStopsOnceAnUpgradeBringsAFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), of a flaw that an upgrade can mend. No test cuts the link |
| [One owner's damaged key file stopped the other two](one-owners-key-file-blocks-the-other-two.md) | `one-owners-key-file-blocks-the-other-two` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A validator whose links lose its blocks ends a sound leader's term](one-word-ends-a-sound-term.md) | none | [`ObjectionsTest.oneWhoseLinksLoseItsBlocksEndsNoTerm`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java) |
| [Bids were refused for good by an auction that then went on](open-auction-is-called-retired.md) | `open-auction-is-called-retired` | [`WaitingTest.aBidAfterTheFirstCloseWaitsForOneThatPutsItOff`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [In TypeScript an outside key could not pay or sponsor a file](outside-key-cannot-sponsor-or-pay-a-file.md) | `outside-key-cannot-sponsor-or-pay-a-file` | [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [The libraries gave an outside key its address before it had signed anything](outside-key-gets-an-address-untested.md) | none | [`CredentialTest`](../../foundation/crypto/src/test/java/tollgate/crypto/CredentialTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [An overload left the slowest third of the validators behind](overload-uses-up-the-fault-limit.md) | none | [`UnevenOverloadTest`](../../tools/sim/src/test/java/tollgate/sim/stories/UnevenOverloadTest.java) |
| [A liar that padded true changes kept a returning validator leaping](padded-leaps-keep-a-validator-behind.md) | none | [`LeapsTest.theOnlyNeighbourIsNotAskedAgainAndAgainIfItsTrueChangesTakeLongToMake`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) |
| [Behind a balancer of followers, a table of several pages cannot be read](pages-fail-behind-a-balancer.md) | `pages-fail-behind-a-balancer` | [`inquiries.txt`](../../vectors/inquiries.txt) |
| [A passkey whose signatures validators refuse got an address](passkey-that-cannot-sign-gets-an-address.md) | `passkey-that-cannot-sign-gets-an-address` | [`passkey.test.ts`](../../clients/typescript/test/passkey.test.ts) |
| [A passkey with no public key got an address that no one could spend](passkey-with-no-public-key-loses-money.md) | `passkey-with-no-public-key-loses-money` | [`passkey.test.ts`](../../clients/typescript/test/passkey.test.ts) |
| [A draw on an asset can pass a queued freeze](payment-passes-a-queued-freeze.md) | none | [`EarmarksTest.aDrawStaysBehindAQueuedFreeze`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.andBehindAQueuedThaw`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.drawsFollowAnIssuerOnlyWhileItsOwnCallersWait`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [`no-receipt` gave a last moment, and the payment ran after it](payment-runs-after-its-last-moment.md) | `payment-runs-after-its-last-moment` | [`StallTest`](../../tools/cli/src/test/java/tollgate/cli/user/StallTest.java) |
| [A later payment can pass a queued call that needs the same money](payments-pass-queued-calls.md) | none | [`WaitingTest.aBidderCannotCallAQueuedBidOffByEmptyingItsPurse`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java), [`EarmarksTest`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [Posting an upgrade that adds an import made the queued calls behind it late](posted-upgrade-makes-timely-bids-late.md) | `posted-upgrade-makes-timely-bids-late` | [`WaitingTest.norDoesAnUpgradeThatAddsAnImportTakeItsTimeAway`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [After a power cut, validators leap over their last cuts, so one replaced disk loses those](power-cut-leaves-one-copy-of-cuts.md) | `power-cut-leaves-one-copy-of-cuts` | [`SkippedHeightsTest.andNoCutGoesWithThatDisk`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java), and `norDoesOneThatFetchesASnapshotDropThem` |
| [The compiler passed a price that is skipped in a timer, or whose change it could not follow](price-skipped-in-a-timer.md) | part of `contracts/later-payment-hides-a-skipped-price` | [`MovesTest.norIsAPriceSkippedInATimerThatWasHandedTheStack`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), and the three tests after it |
| [A guardian's proposal read as the account's own call](proposal-passes-for-the-owners.md) | `proposal-passes-for-the-owners` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [A flood gets a bid refused that its own queued withdrawal funds](queue-refuses-a-bid-that-its-withdrawal-funds.md) | `queue-refuses-a-bid-that-its-withdrawal-funds` | [`EarmarksTest.aCallWaitsForWhatItsPayersQueuedCallBringsIn`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [A call that needs what a queued call will pay it is refused](queue-refuses-what-a-refund-would-fund.md) | none | [`EarmarksTest.andForWhatAnothersQueuedCallPaysIt`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.anOverdrawnCallHoldsNothingUpAndIsRefusedOnceAllBeforeItHaveRun`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.anOverdrawnCallThatIsFundedLaterTakesALaterTime`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [One liar's queue shuts every lane](queue-shuts-all-lanes.md) | none | [`UnrunTest.aLaneWithinItsShareFitsWhateverAnotherOwes`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java) |
| [A late bid passed the close because it had been queued for 10 s](queue-uses-up-the-patience-for-timers.md) | none | [`TimersInLineTest.aLateBidThatWaitedForLongStillWaitsForTheTimersBeforeTheClose`](../../ledger/state/src/test/java/tollgate/state/TimersInLineTest.java) |
| [A timely bid was lost if a service passed it on](queued-bid-loses-through-a-broker.md) | `K1-queued-bid-loses-through-a-broker`, K1 | [`WaitingTest.aPlainDeadlineWaitsForABidThatAServicePassesOn`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A queued deployment was told "it was not sent", and the examples retried until it expired](queued-call-is-told-it-was-not-sent.md) | none | [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts) |
| [A queued deployment that outlived its long window halted every validator](queued-call-outlives-its-window.md) | `halts/queued-call-outlives-its-window-and-halts-all` | [`QueueAtItsLimitsTest.aQueuedRunOutlivesItsLongWindow`](../../ledger/state/src/test/java/tollgate/state/QueueAtItsLimitsTest.java) and `aQueuedPaymentRunsInTheCutThatRefundsItsId`, and [`ExtremeHistoriesTest`](../../ledger/state/src/test/java/tollgate/state/ExtremeHistoriesTest.java) |
| [A timely bid failed the test of `now()`](queued-call-sees-a-late-clock.md) | `K14-queued-call-sees-a-late-clock`, K14 | [`WaitingTest.aQueuedCallSeesTheTimeAtWhichItWasFinal`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A queued bid that asked for more time closed the auction](queued-extension-closes-an-auction.md) | `queued-extension-shuts-out-timely-calls` | [`WaitingTest.queuedBidsThatAskForMoreTimeThanIsLeftDoNotCloseTheLot`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A flawed contract was paid while its own deployment was queued](queued-pin-skips-the-review.md) | none | [`ReviewsTest`](../../clients/java/src/test/java/tollgate/client/ReviewsTest.java), [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts) |
| [A queued run's receipts came out of order, and missed its signers](queued-runs-receipts-mislead.md) | `follow-up-comes-before-the-final-receipt`, `signer-never-hears-how-a-long-run-ended`, `queued-long-run-lacks-whole-run` | [`WaitingTest.aQueuedRunGetsItsReceiptsInOrderAndItsSignerHearsOfTheFirstAndLast`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A validator that has stopped for a short disk fills it when it goes on](rationed-validator-fills-its-disk.md) | `rationed-validator-fills-its-disk` | [`SmallDiskTest.norDoesItFillItsDiskWithTheBacklog`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [A payment that was built again paid twice, after its key was renewed](rebuilt-payment-pays-twice.md) | `rebuilt-payment-pays-twice` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [A recovery from disaster hung if both survivors had just leapt](recovery-hangs-after-survivors-leapt.md) | none | [`SkippedHeightsTest.aRecoveryEndsThoughBothSurvivorsHaveLeapt`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java) |
| [A guardian took an account although its cancel was final in time](recovery-overtakes-a-final-cancel.md) | `recovery-overtakes-a-final-cancel` | [`WaitingTest.aFinishStaysBehindACancelThatWasFinalInTime`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A payment that never ran is refused with "do not pay again"](refused-payment-is-called-a-twin.md) | `refused-payment-is-called-a-twin` | [`BareIdsTest.aTwinOfWhatWasRefusedBeforeThenIsNotCalledPaid`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java) |
| [Renewing a limited key stopped its bot](renewing-a-limited-key-stops-the-bot.md) | `renewing-a-limited-key-stops-the-bot` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [Replacing every validator's disk in turn loses the earlier cuts](replaced-disks-lose-every-intent.md) | `replaced-disks-lose-every-intent` | [`LackedCutsTest.everyDiskIsReplacedAsSoonAsTheLastIsReady`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java) |
| [Replacing one guardian lowered their threshold and their delay](replacing-a-guardian-weakens-recovery.md) | `money/replacing-a-guardian-weakens-recovery` | [`AccountsTest.replacingAGuardianKeepsTheirThresholdAndDelay`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [Replacing a key turned two of three into one of three](replacing-a-key-silently-lowers-the-threshold.md) | `replacing-a-key-silently-lowers-the-threshold` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [After a leap, a copy of what has run waits out its time and is called pending](resend-after-a-leap-stays-pending.md) | `resend-after-a-leap-stays-pending` | [`WaitersTest`](../../tools/sim/src/test/java/tollgate/sim/stories/WaitersTest.java) |
| [A fast clock waived the review of a call that was retried](retry-pays-a-flawed-contract.md) | none | [`ReviewsTest`](../../clients/java/src/test/java/tollgate/client/ReviewsTest.java), [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts) |
| [A change of keys waits for the thief's queued call](revocation-waits-for-the-thiefs-earmark.md) | `revocation-waits-for-the-thiefs-earmark` | [`EarmarksTest.aChangeOfKeysStopsACallThatHasEarmarkedTheWholePurse`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [After a rolling restart, a needed validator could not catch up](rolling-restart-strands-a-needed-validator.md) | none | [`SkippedHeightsTest.oneThatIsNeededCatchesUpThoughAllWhoRunHaveLeapt`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java) |
| [In TypeScript, a saved deployment lost the grounds on which it may be sent](saved-text-skips-the-built-against-check.md) | none | [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts) |
| [A saved payment was called expired, though its twin had paid](saved-twin-expires-though-paid.md) | `saved-twin-expires-though-paid`, `withheld-refusal-hides-a-paid-twin`, `old-file-never-gets-a-verdict` | [`signing.test.ts`](../../clients/typescript/test/signing.test.ts), for the library and for the command, which uses Java's |
| [A second owner's key was recorded as the caller](second-owners-key-is-recorded-as-the-caller.md) | `second-owners-key-is-recorded-as-the-caller` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A sender can call a queued plain call off by closing its payee's purse](sender-calls-off-by-a-rising-deposit.md) | none | [`EarmarksTest.aSenderCannotCallAPlainCallOffByClosingItsPayeesPurse`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) |
| [A service with a timer in every cut never left the queue](service-with-timers-never-leaves-the-queue.md) | `service-with-timers-never-leaves-the-queue` | [`WaitingTest.theQueueDrainsThoughATimerIsDueInEveryCut`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A disk that is short for a moment loses all receipts older than an hour](short-disk-drops-receipts-before-cuts.md) | `short-disk-drops-receipts-before-cuts` | [`SmallDiskTest.aSuddenShortageTakesNoReceiptWhileCutsCanEndIt`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java), [`SmallDiskTest.receiptsGoOneFileAtATimeAndOnlyUntilTheShortageEnds`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [A short receipt could wait for the next cut](short-receipt-waits-for-the-next-cut.md) | none | [`ShortReceiptsTest.itDoesSoWhenTheFinalizationComesLast`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java) |
| [`sign` did not show for whom a key signs](sign-hides-the-caller.md) | `sign-hides-the-caller` | [`DescriptionTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/DescriptionTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [The command waited for a signer's child](signer-that-starts-an-agent-hangs.md) | `signer-that-starts-an-agent-hangs` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A validator never fetched the cuts that it had skipped](skipped-cuts-were-never-fetched.md) | none | [`SkippedHeightsTest.skippedCutsAreFetchedLaterThoughOneSourceLies`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java) |
| [A validator called a deployment `unknown` while it was still fetching its receipt](skipped-intent-is-denied.md) | none | [`LeapsTest.whatWasLeaptOverIsNeverDeniedAndItsCutComesFromOthers`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) |
| [`spares` counts a validator whose disk is too slow to vote in time](slow-disk-counts-as-spare.md) | `slow-disk-counts-as-spare` | [`WhoIsOutTest.ifThereIsASpareThenOneMoreCanStop`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java) |
| [On a slow disk, the wait for one leap to be saved causes more leaps](slow-save-causes-another-leap.md) | none | [`SlowLandingTest.theWaitForOneLeapToBeSavedIsNoReasonForAnother`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLandingTest.java) |
| [A slow validator takes its peers' silence to mean that its owed receipts are pruned](slow-validator-gives-up-owed-receipts.md) | `slow-validator-gives-up-owed-receipts` | [`OwedReceiptsTest`](../../network/validator/src/test/java/tollgate/validator/history/OwedReceiptsTest.java) |
| [A sound plain program with a stack in a map could be refused as unsafe](stack-in-a-map-refused-as-bytes.md) | none | [`AuditTest.aStackInAMapBesideACallersNumberIsNoFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`SoundSourcesTest`](../../calculus/prover/src/test/java/tollgate/prover/SoundSourcesTest.java) |
| [A starved TypeScript stream of a busy subject lags, if each cut has other voters](starved-typescript-streams-lag.md) | K40 | [`work.test.ts`](../../clients/typescript/test/work.test.ts) |
| [A statement put each of a service's references on every payment to that payee](statement-books-an-invoice-on-other-payments.md) | `statement-books-an-invoice-on-other-payments` | [`PaymentReportsTest.eachInvoiceOfABatchIsBookedOnce`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java), [`BookingTest`](../../ledger/protocol/src/test/java/tollgate/protocol/BookingTest.java) |
| [`statement` crashed for a purse with over 100 assets](statement-crashes-past-100-assets.md) | `statement-crashes-past-100-assets` | [`PaymentReportsTest.aStatementHasMoreThanAPageOfAssets`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java) |
| [After a handover, `statement --against` refused a true balance](statement-refuses-its-own-balance-after-a-handover.md) | `statement-refuses-its-own-balance-after-a-handover` | [`PaymentReportsTest.aBalanceFromAfterAHandoverSuitsAnOlderNetworkFile`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java) |
| [One token from a stranger broke TypeScript's `particulars` for a whole page](stranger-breaks-particulars.md) | `stranger-breaks-particulars` | [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts) |
| [A stranger's text showed as the payer's, on money that a service paid](stranger-writes-a-payers-reference.md) | `stranger-writes-a-payers-reference` | [`PaymentReportsTest.whatAServiceCollectsHasNoPayersReference`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts) |
| [`submit` paid, and then exited with an error](submit-fails-after-paying.md) | `submit-fails-after-paying` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [`submit` skipped the review on a machine whose clock was ahead](submit-skips-the-review-on-a-fast-clock.md) | `submit-skips-the-review-on-a-fast-clock` | [`AuditTest.thisMachinesClockDoesNotWaiveTheChecks`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [At the switch to rules 9, a contract's `now()` goes back](switch-turns-a-services-clock-back.md) | `switch-turns-a-services-clock-back` | [`WaitingTest.whatRules8QueuedIsInTimeForAnEndButShowsNoContractAnEarlierTime`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java) |
| [A call with a thousand rows was refused in an empty ledger](thousand-rows-are-refused.md) | none | [`LateCallsTest.andACallThatGoesThroughAThousandRows`](../../ledger/state/src/test/java/tollgate/state/LateCallsTest.java) |
| [Prefetching a page could throw on the thread that runs cuts](touch-of-a-page-races-its-seal.md) | none | [`PageTest`](../../ledger/state/src/test/java/tollgate/state/store/PageTest.java) |
| [A payment can be refused as `twin` though its queued twin is then refused too](twin-of-a-queued-call-is-called-paid.md) | none | [`BareIdsTest.aTwinIsCalledPaidOnlyIfOneRuns`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java), [`BareIdsTest.aLimitedKeyCannotSpoilAnOwnersPaymentByQueueingItsTwin`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java), [`BareIdsTest.aTwinThatOutwaitsTheMarkIsStillRefused`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java) |
| [Twins both run if the account has no record yet](twin-runs-twice-before-the-first-change.md) | `twin-runs-twice-before-the-first-change` | [`BareIdsTest.twinsRunOnceThoughTheKeysHaveNeverChanged`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java) |
| [One payment, signed by two sets of an account's keys, can run twice](twins-both-run.md) | none | [`BareIdsTest`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java), [`AccountsTest.twinsThatAreSentAsBytesPayOnce`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [Twins that rules 8 queued never end after the switch](twins-queued-at-the-switch-never-end.md) | `twins-queued-at-the-switch-never-end` | [`BareIdsTest.ofTwinsThatWaitInALineOneRunsThoughRules8QueuedThem`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java) |
| [A sound contract with two paid orders could no longer be called](two-paid-orders-lock-a-sound-contract.md) | none | [`OffersTest.aRunningContractWithTwoPaidOrdersCanStillBeCalled`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java) |
| [A typed call threw after it had run and paid](typed-call-throws-after-it-has-paid.md) | `typed-call-throws-after-it-has-paid` | [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts), [`PaymentReportsTest.aCallsReceiptIsShownThoughItsMessagesCannotBeRead`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java) |
| [TypeScript deployed and paid a contract whose arguments the command refuses](typescript-pays-what-deploy-refuses.md) | `typescript-pays-what-deploy-refuses` | [`ConditionsTest.whatMeetsThemIsNotRefused`](../../calculus/prover/src/test/java/tollgate/prover/ConditionsTest.java) |
| [A few small deployments stalled every validator for ten seconds](unmetered-work-stalls-cuts.md) | `contracts/deadline-search-stalls-cuts`, `contracts/timer-walks-its-else-unmetered`, `contracts/outlet-analysis-is-quadratic` | [`UnmeteredWorkTest`](../../ledger/state/src/test/java/tollgate/state/UnmeteredWorkTest.java), which holds what a cut allocates to its ticks |
| [One receipt whose intent was not found stopped an account's payments](unread-intent-stops-an-accounts-payments.md) | none | [`twins.test.ts`](../../clients/typescript/test/twins.test.ts). Java's has the same change, and no test of its own |
| [A validator stops if its log is not read, and SIGTERM cannot end it](unread-log-stops-validator.md) | `unread-log-stops-validator` | [`LogsTest`](../../network/node/src/test/java/tollgate/node/LogsTest.java) |
| [The command paid a flawed contract that lay behind a plain upgrade](upgrade-hides-a-flawed-callee.md) | `clients/upgrade-hides-a-flawed-callee` | [`DeceptionTest.aFlawedContractBehindAPlainUpgradeIsNotPaid`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A vast call that is shut out of its line waits for free without bound](vast-call-waits-without-bound.md) | none | [`QueueDrainsTest.aVastCallThatIsShutOutOfItsLineDoesNotWaitWithoutBound`](../../ledger/state/src/test/java/tollgate/state/QueueDrainsTest.java) |
| [`verify` called a sound proof of an account's owners damaged](verify-calls-a-sound-account-proof-damaged.md) | `verify-calls-a-sound-account-proof-damaged` | [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A validator with `archive` never fetched the cuts that it skipped, and its status hid the gap](voting-archive-never-fetches-skipped-cuts.md) | `voting-archive-never-fetches-skipped-cuts` | [`VotingArchiveTest.oneWithNoSourcesShowsTheCutsThatItSkippedAndFetchesThem`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java) |
| [A full ledger locks a safe that needs many votes, and ways out are not paid for](way-out-runs-out.md) | K10, `K10-full-ledger-locks-a-safe`, `unpaid-ways-out-fill-the-ledger` | [`FullLedgerTest.norOneThatNeedsSixVotes`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java), [`FullLedgerTest.aWayOutIsRefilledByWhatItsContractFrees`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java), [`FullLedgerTest.aDeployerCanBuyALargerOneAndGetsItsDepositBack`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java) |
| [Fixes that were meant to tighten the prover let it accept programs that it had refused](wider-trust-in-the-prover.md) | `break-prover6/dropped-second-entry-pays-twice`, `break-prover6/join-of-one-entry-pays-twice`, `break-prover6/negative-argument-index`, `break-prover7/negative-index-from-a-map` | [`GapsTest.anElseDoesNotWaitUnderAnotherKeyThatTheCallBrings`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`LocksTest.aLiteralBoundsNoIndexThatAnArgumentMayMakeNegative`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`MarksTest.whatATrySkipsBesideAPaymentDecidesNoPayment`](../../calculus/prover/src/test/java/tollgate/prover/MarksTest.java), [`LocksTest.tokensThatGoRoundCountEachTimeInATotalThatOnlyGrows`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [A follower that was behind took its sources of 0.7.0 for failing](old-source-refuses-a-leap.md) | none | [`SourceLinksTest`](../../network/node/src/test/java/tollgate/node/SourceLinksTest.java) |
| [A read within 2 ms of a drift was answered from the drifted state](read-right-behind-a-drift.md) | none | [`FailingReadsTest.aReadRightBehindADriftIsNotAnsweredFromIt`](../../tools/sim/src/test/java/tollgate/sim/stories/FailingReadsTest.java) |
| [An import's answer with a stack and a member was not tested, or did not compile](answers-with-stacks-and-members.md) | none | [`GeneratedSourcesTest`](../../calculus/soundness/src/test/java/tollgate/soundness/services/GeneratedSourcesTest.java) |
| [The command refused an account's owner as the payer of its call](owner-cannot-sponsor.md) | none | [`AccountsTest.anOwnerPaysForItsAccountsCallAndGivesNoMore`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [The explorer and the freight board said too little in a stall, and forgot their place](pages-say-too-little.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts), [`client.test.ts`](../../network/api/src/test/browser/client.test.ts) |
| [The example exchange could be robbed, and could lock money](the-exchange-could-be-robbed.md) | none | [`ScenarioTest.theExchangePassesItsScenarios`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java) |
| [A leader can censor and not be deposed, by raising doubt about the last cut](censor-excused-by-doubt.md) | none | [`UnrunTest.doubtAboutTheLastCutExcusesNoCensor`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java), [`FalseChangesTest`](../../tools/sim/src/test/java/tollgate/sim/stories/FalseChangesTest.java) |
| [A full cut can drop a deployment unjudged, though its block is final](final-cut-drops-deployments.md) | the first disagreement of [the promises](../settling-the-promises.md) | [`FinalQueueTest`](../../ledger/state/src/test/java/tollgate/state/FinalQueueTest.java) |
| [Admitted deployments get no receipt, and those who wait are not told](admitted-deployments-vanish.md) | `guards/full-program-table-loses-admitted`, the first lead under "Door" | [`AdmittedTest.everyCallOfANewProgramRunsThoughTheLedgerHasNoRoomToKeepIt`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`AdmittedTest.oneThatCutAfterCutHasNoRoomForKeepsTryingAtNoCostToItsPayer`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`AdmittedTest.aCrowdOfWaitersForOldReceiptsIsServedToTheLast`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`CrowdedOutTest.itsSenderIsToldWhenTheLaneGivesUp`](../../tools/sim/src/test/java/tollgate/sim/stories/CrowdedOutTest.java) |
| [Sound programs that 0.4.0 proved were refused with advice that did not fit them](advice-for-sound-programs.md) | `break-prover3/sound-programs-refused` | [`AdviceTest.aFeeHelperRehomesWhatItAnswersWith`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java), [`AdviceTest.anUpgradeRehomesAPartysTopUp`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java), [`AdviceTest.aParameterLimitsAListBesideALiteral`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java), [`AdviceTest.twoDebitsStandInOneBlock`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java) |
| [The audit took a kept label's deposit for a loss](audit-and-paid-labels.md) | none | [`PaidLabelsTest`](../../tools/load/src/test/java/tollgate/load/audit/PaidLabelsTest.java) |
| [Two pieces of the compiler's advice would pay the wrong party](advice-pays-the-wrong-party.md) | none | [`sources.txt`](../../calculus/service-compiler/src/test/resources/sources.txt) |
| [The alert that no vote is to spare began again when the leader changed](alert-forgets-at-each-term.md) | `promises/alert-gap` | [`alerts.test.yml`](../../examples/monitoring/alerts.test.yml) |
| [A stranger voided an escrow through an honest third program](answers-that-strangers-chose.md) | `checker/relayed-answer`, `money/splintered-bid-voids-close` | [`ThirdPartiesTest.noAnswerVoidsAnEscrow`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java), [`ThirdPartiesTest.noEntryOfTheRegistryVoidsAnEscrow`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java), [`ThirdPartiesTest.noPaymentWithManyHomesVoidsTheCloseThatPassesItOn`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java) |
| [A founder's move of its API alone was undone by the first change of committee](api-move-undone.md) | none | [`RunbooksTest.soIsOneThatWouldUndoTheMoveOfAnApiAlone`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [Tests of the API failed if the machine stalled for some seconds](api-tests-meet-a-stale-validator.md) | none | [`ApiTest`](../../network/api/src/test/java/tollgate/api/ApiTest.java), [`HeavyRequestsTest`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [A named archive whose URL had a wrong path passed for pruned](archive-at-a-wrong-path-passes-for-pruned.md) | none | [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts) |
| [A follower's archive that is killed behind nginx ends the feed as `pruned`](archive-cut-short-passes-for-pruned.md) | none | [`inquiries.txt`](../../vectors/inquiries.txt), which both clients run |
| [An archive whose config is lost deletes its old receipts](archive-forgotten.md) | `ops4/host-forgets-archive` | [`RetentionMarkTest`](../../network/node/src/test/java/tollgate/node/config/RetentionMarkTest.java), [`FoundingCommandsTest.anArchiveStaysOneWithoutItsConfigUntilItIsToldToPrune`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java) |
| [A rebuilt archive says ready without its cuts once the other has been silent for 30 s](archive-gives-up-on-a-named-source.md) | none | [`LastCopyTest.aNamedSourceIsAwaitedUntilItHasAnsweredOnceForEachGap`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [Rotating the only archive's key loses all old history](archive-key-rotation.md) | `upkeep/archive-key-rotation-strands-history`, `break-saved/leaver-that-missed-handover-strands-history` | [`BackfillTest.whatNoMemberHasComesFromALeaverWhichIsWaitedForOnceItHasServed`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [Readers took an archive that said `not-ready` to have pruned](archive-not-ready-is-skipped.md) | `exchange5/archive-not-ready-is-skipped` | [`HistoryTest.anArchiveThatIsCrowdedIsAskedAgainAndIsNotTakenToHavePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [An archive says `ready` while it is still fetching its deployments](archive-ready-without-its-cuts.md) | `followers/archive-ready-without-its-cuts` | [`LastCopyTest.anArchiveIsReadyOnceItHasItsCutsOrTheirHolderStaysAway`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [An archive says ready without a leaver's history, after a restart or if it was once an ordinary member](archive-stops-waiting.md) | `ops/restart-forgets-leaver`, `ops/promoted-archive-gives-up` | [`BackfillTest.aLeaverThatHasServedAnArchiveIsWaitedForAfterARestart`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.oneThatHasGivenUpAndIsThenMadeAnArchiveWaitsForLeaversOnce`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [A validator that archived only receipts stopped its peers' pruning of cuts](archive-validator-holds-cuts.md) | none | [`ArchivingMembersTest`](../../tools/cli/src/test/java/tollgate/cli/network/ArchivingMembersTest.java) |
| [`--arg-file` changes a text that was saved on Windows](arg-file-drops-carriage-returns.md) | `commands/arg-file-drops-carriage-returns` | [`DeceptionTest.aTextFromAFileIsSignedAsItIs`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [Quotes in a text argument were moved before it was signed](arg-quotes-moved.md) | `users/arg-quotes-moved` | [`SignedAsShownTest.quotesStayWhereTheyWereTyped`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java) |
| [Arguments make a body fault on every call, and tokens stay locked or go to the wrong party](arguments-always-fault.md) | `programs/known-N6-piece-goes-home`, `programs/known-N8-faulting-body-keeps-tokens`, `programs/known-N55-loop-faults-past-equality`, N6, N8, N55 | [`MeaningTest.argumentsThatMakeCodeAlwaysFaultAreRefused`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [The command signed other arguments than were typed](arguments-not-as-typed.md) | `commands/date-as-subtraction`, `commands/commas-split-amounts`, `commands/repeats-dropped`, `commands/java-surrogate`, `clients/arguments-rewritten` | [`LiteralsTest`](../../calculus/prover/src/test/java/tollgate/prover/LiteralsTest.java), [`SignedAsShownTest`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`OneValidatorsWordTest.halfASurrogatePairIsNotSigned`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts) |
| [A nearly full ledger refuses payments by `atomic` blocks](atomic-payments-need-room.md) | none | [`ServiceCallsTest.aBlockThatOnlyPaysMayUseTheRoomThatIsKeptForCalls`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java) |
| [In a full ledger, a call that rewrote an old row aborted](full-ledger-aborts-a-rewrite.md) | none | [`GrowingServicesTest.norACallThatRewritesOne`](../../ledger/state/src/test/java/tollgate/state/GrowingServicesTest.java) |
| [`audit` says `clean` while a validator reports a fork](audit-calls-a-fork-clean.md) | `edges/audit-calls-a-fork-clean` | [`LoadCommandTest.aValidatorThatReportsAForkIsAViolation`](../../tools/cli/src/test/java/tollgate/cli/load/LoadCommandTest.java) |
| [While cuts were full, the audit doubted the winners and refusals of plain auctions](audit-doubts-late-closes.md) | none | [`LateClosesTest`](../../tools/load/src/test/java/tollgate/load/audit/LateClosesTest.java) |
| [The audit called no run with other shapes clean](audit-refuses-other-shapes.md) | none | [`ShapesTest`](../../tools/load/src/test/java/tollgate/load/audit/ShapesTest.java) |
| [A leaver that missed its handover kept its peer port from its successor](away-leaver-keeps-its-port.md) | none | [`RunbooksTest.aLeaverThatMissedItsHandoverLetsGoOfItsPeerPort`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A backup that held a recovery order repeated the recovery, and forked history](backup-repeats-a-recovery.md) | none | [`RestoredDisksTest.survivorsThatAreCopiesCarryNoRecovery`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [Lost receipts at an epoch's end stop `replay`, though every cut is there](bad-sector-at-a-handover-blocks-replay.md) | none | [`VotingArchiveTest.anEpochsLastCutIsServedThoughItsReceiptsAreLost`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java) |
| [One bad sector, found at a start, makes an archive drop every later receipt in that file](bad-sector-drops-later-receipts.md) | `storage/bad-sector-drops-later-receipts` | [`ShelfTest.aZeroedSectorThatIsFoundAtAStartCostsOnlyTheHeightsInIt`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [Bare hexadecimal could burn a payment](bare-hexadecimal.md) | N13, N66 | [`SignedAsShownTest.aPlaceholderInAListIsNotPaid`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`UserCommandsTest`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java): `hexadecimalThatAnotherContractCouldPayLaterIsRefused`, `aDigestExcusesNoOtherHexadecimal`, `hexadecimalInSourceIsFoundHoweverItIsWritten` |
| [Typed bindings accept a service whose columns have changed places](bindings-accept-swapped-columns.md) | `commands/K17-bindings-accept-swapped-columns`, K17 | [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts) |
| [The freight board still lists only one page of loads](board-lists-one-page.md) | none | [`client.test.ts`](../../network/api/src/test/browser/client.test.ts), with pages cut to 25 rows |
| [The freight board pays twice on a double click or a reload](board-pays-twice.md) | none | [`client.test.ts`](../../network/api/src/test/browser/client.test.ts) |
| [A second tap on Award still pays the next load](board-second-tap-pays-the-next-load.md) | none | [`client.test.ts`](../../network/api/src/test/browser/client.test.ts) |
| [A pool's map passed for its books, whatever it held](books-that-are-no-balances.md) | `contracts/dated-balances-lose-principal`, `break-prover/kept-rest-refunds-wrong-party` | [`SaversTest`](../../calculus/machine/src/test/java/tollgate/machine/SaversTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A purse bound to a source that looks up a registered name cannot be spent](bound-purse-locked-by-a-registry-name.md) | `edges/bound-purse-locked-by-a-registry-name` | [`DeceptionTest.aPurseIsNotBoundToAProgramThatLacksARegisteredToll`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A browser keeps `pruned` after the history is back](browser-keeps-pruned.md) | `browser-keeps-pruned` | [`ApiTest.noAnswerMayBeCached`](../../network/api/src/test/java/tollgate/api/ApiTest.java) |
| [`deploy` refused a built program that peeks at its state, though its source proved](built-peeker-refused.md) | none | [`MeaningTest.aBuiltProgramIsRefusedAsItsSourceWouldBe`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [A service that 0.6.0 built passed, though its source is refused](built-service-is-not-audited.md) | none | [`AuditTest.aBuiltServiceIsRefusedAsItsSourceIs`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [On thin links, one burst stopped all receipts for two minutes](burst-on-thin-links.md) | `record/burst-on-thin-links`, `break-order/far-validator-gets-no-blocks` | [`ThinLinksTest`](../../network/consensus/src/test/java/tollgate/consensus/ThinLinksTest.java) |
| [A burst got past the libraries' dry run for tolls](burst-sends-calls-that-fall-short.md) | `burst-sends-calls-that-fall-short` | [`OffersTest.aProgramThatPaysMakesNoOfferOutsideTry`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java) |
| [One `busy` from an archive ends a feed as `pruned`](busy-archive-ends-the-feed-as-pruned.md) | none | [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts) |
| [A TypeScript stream of one busy purse fell behind without bound](busy-purse-outruns-typescript.md) | `exchange4/busy-purse-outruns-typescript` | [`work.test.ts`](../../clients/typescript/test/work.test.ts) |
| [A buyer voided a timer that collects](buyer-voids-a-collecting-timer.md) | `buyer-voids-a-collecting-timer` | [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java) |
| [A stranger halted a validator by sending bytes after closing TLS](bytes-after-tls-close-kill-validators.md) | `outside/bytes-after-tls-close-kill-validators` | [`StrangersTest.theEndOfTlsIsTheEndOfItsSocket`](../../network/api/src/test/java/tollgate/api/StrangersTest.java) |
| [One connection to a peer port halted a validator](bytes-after-tls-close-on-the-peer-port.md) | `outside/bytes-after-tls-close-on-the-peer-port` | [`MeshTest.theEndOfTlsIsTheEndOfItsSocket`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java) |
| [`call` signs for whichever asset the method wants](call-draws-any-asset.md) | `commands/K27-call-draws-any-asset`, K27 | [`DeceptionTest.noAssetIsDrawnUnlessItIsNamed`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts) |
| [`call` accepts an argument that the method lacks](call-drops-a-false-limit.md) | none | [`DeceptionTest.aMethodTakesNoArgumentThatItLacks`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`terms.test.ts`](../../clients/typescript/test/terms.test.ts) |
| [`call` exited with 0 although a message that its method sent then faulted](call-ignored-its-messages.md) | `call-ignored-its-messages` | [`BooksTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java) |
| [`call` finds a false source, and still pays](call-warns-and-still-pays.md) | `money/call-warns-and-still-pays` | [`AuditTest.nothingIsSentToAFalseSourceByAnyWay`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [A stranger voids a proved contract with an ordinary value](caller-can-fault-missed.md) | `programs/escrow-voided-by-a-stranger`, `programs/caller-can-fault-missed`, `programs/long-text-voids-state`, `programs/sort-in-let-is-not-tested` | [`RewritesTest.noCallerVoidsAnEscrowThatProves`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [Service calls that draw nothing passed the capacity](calls-pass-capacity.md) | `calls-pass-capacity` | [`ServiceCallsTest.callsThatDrawNothingCannotPassTheCapacity`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java) |
| [Dismissing a censor gave the next leader more time](censor-stretches-timeouts.md) | F | [`BoundsUnderFaultsTest.aCensorBuysTheNextLeaderNoTime`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [An archive that was away for seconds at a change of committee lost those cuts for good](change-deletes-cuts-that-archives-need.md) | none | [`QuickChangesTest.anArchiveThatIsAwayForSecondsMissesNoCut`](../../tools/sim/src/test/java/tollgate/sim/stories/QuickChangesTest.java) |
| [A change of committee could give two validators one peer address](change-repeats-an-address.md) | none | [`SharedAddressTest`](../../tools/cli/src/test/java/tollgate/cli/user/SharedAddressTest.java) |
| [A charge says that a deposit is held which its receipt gave back](charge-says-held.md) | `ledger/charge-says-held-of-what-came-back` | [`BooksAddUpTest.aChargeHoldsNoDepositThatItsReceiptGaveBack`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java) |
| [A cheap read waits behind a whole crowd of dear ones](cheap-reads-wait-behind-dear.md) | none | [`FloodTest.aCheapReadOvertakesACrowdOfDearOnesThatCameTogether`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java) |
| [The prover finds a proof that the checker refuses](checker-refuses-and.md) | N56 | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [The witness and the audit called runs clean that they had not checked](checkers-say-clean.md) | `checkers-say-clean` | [`AuditTest.aRefusalOnAPurseThatIsNotFollowedIsJudgedFromALaterBalance`](../../tools/load/src/test/java/tollgate/load/audit/AuditTest.java), [`GapsTest`](../../tools/witness/tests/test_progress.py) |
| [A liar's error about its checkpoint passes for the answer of a view](checkpoint-error-passes-for-the-answer.md) | none | [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts) |
| [A node could not reach an https source whose key is P-521 or Ed25519](client-refuses-larger-curves.md) | none | [`ClientTlsTest`](../../tools/cli/src/test/java/tollgate/cli/network/ClientTlsTest.java) |
| [Tests of the Java client failed now and then on a busy machine](client-tests-need-quick-mocks.md) | none | [`HistoryTest`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`SubmitTest`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java) |
| [Clients failed at a handover, called honest validators liars, and never moved to the new committee](clients-at-a-handover.md) | `clients/reads-die-at-handover`, `clients/slow-link-cannot-follow-handover`, `clients/java-follow-committee-freezes`, D | [`HandoverTest`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A clock that was 40 s ahead stopped histories, names and dry runs](clock-ahead-stops-reads.md) | none | [`HistoryTest.aClockThatIsAheadStopsNoRead`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.anOldCheckpointNeedsAQuorumsWord`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a clock that is ahead" |
| [In German, French or Spanish a closed pipe counts as a lost answer](closed-pipe-exits-3.md) | `break-clients7/closed-pipe-exits-3` | `test_release` in [`tools/test`](../../tools/test), where the C library's German messages are installed |
| [A co-signer of a call was not told that its service is upgradable](co-signer-not-told-of-upgrades.md) | `co-signer-not-told-of-upgrades` | [`BooksTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java) |
| [A co-signer let a plain program speak for a shared purse](co-signer-speaks-for-a-shared-purse.md) | none | [`SponsoringTest.aCoSignerLendsASharedPursesVoiceOnlyIfAsked`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), and [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [Calls are certified as executed, and dropped while their contract's state waits for room](collector-drops-waiting-calls.md) | `ledger/write-dropped-while-run-waits`, the lead on `Exits.takeStranded` | [`CollectorTest.callsWaitForStateThatWaitsForRoom`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java), [`RationedHistoriesTest`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java) |
| [One heavy term stops the collector for everyone](collector-stuck.md) | `proofs/collector-stuck` | [`CollectorTest.aTermThatTakesACutsWholeShareToLoadStopsNoOne`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java) |
| [Keys that collide stop a contract from finding an entry](colliding-keys.md) | `programs/lane-blocked-by-colliding-keys` | [`RightPartyTest.messagesUnderAnotherKeyCrowdNoOneOut`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`RightPartyTest.whatRules4FiledIsFoundAndRemovedAfterTheSwitch`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [Events to chosen addresses freeze the API of every validator that has a follower](colliding-topics.md) | `guards/colliding-topics-stall-api` | [`SubjectTest`](../../network/validator/src/test/java/tollgate/validator/history/SubjectTest.java) |
| [The names of columns are ignored at four boundaries](column-names-ignored.md) | `contracts/upgrade-swaps-columns`, `contracts/under-ignores-column-names`, `contracts/from-file-swaps-arguments`, `contracts/scenario-ignores-column-names` | [`NamedColumnsTest`](../../tools/cli/src/test/java/tollgate/cli/language/NamedColumnsTest.java), and [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "names count in a prefix and in a pattern" |
| [`committee submit` gives up in seconds, whatever its `--timeout`](committee-submit-ignores-timeout.md) | `commands/K26-committee-submit-ignores-timeout`, K26 | [`RunbooksTest.aChangeIsTriedForAsLongAsItsTimeoutWhileAllAreDown`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A constant aborts `on end`](const-aborts-on-end.md) | `contracts/const-aborts-on-end` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a constant aborts where it is used" |
| [A power cut brought back the mark of a copied folder](copied-returns-after-power-cut.md) | `record4/copied-returns-after-power-cut` | none: the suite cannot cut a real folder's power, so only the tester's script shows it |
| [A data folder that was kept from a fork ignored its key's marks](copy-from-a-fork-ignores-its-marks.md) | none | [`RecoveryTest.aDiskThatWasKeptFromAForkIsHeldToLaterMarks`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java) |
| [Two tests of copied folders could fail on a busy machine](copy-tests-need-a-quick-disk.md) | none | [`DataFolderTest.aWipedFolderIsNoCopyThoughItsLogsWereWrittenAtOnce`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [Where the file system keeps no times of birth, a folder restored with `cp -a` is not noticed](copy-unnoticed-without-birth-times.md) | `storage/copy-unnoticed-without-birth-times` | [`DataFolderTest.aCopyShowsWhereTheFileSystemKeepsNoBirths`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [`count` of an item depends on the order of `|`](count-beside-payment.md) | `break-programs/count-beside-payment-is-zero` | [the story `counted-items.txt`](../../calculus/machine/src/test/resources/scenarios/counted-items.txt) |
| [`count` of a stack in a collection is taken too early](count-of-item-too-early.md) | `programs/count-of-collected-stack` | [the story `counted-items.txt`](../../calculus/machine/src/test/resources/scenarios/counted-items.txt) |
| [One crash as a recovery ends leaves the network halted](crash-at-end-of-recovery.md) | `upkeep/crash-at-end-of-recovery-halts` | [`HandoverCrashTest.aLostDiskThatCrashesAsARecoveryEndsVotesInTheNextEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [Followers from the oldest height skipped an archive that was crowded](crowded-archive-is-skipped.md) | `break-door/crowded-archive-is-skipped` | [`HistoryTest.anArchiveThatIsCrowdedIsAskedAgainAndIsNotTakenToHavePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [Copies of a deployment that was crowded out add to its payer's load](crowded-copies-burden-payer.md) | the second lead under "Door" | [`AdmittedTest.oneThatCutAfterCutHasNoRoomForKeepsTryingAtNoCostToItsPayer`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java) |
| [What does not match on a contract's own name loses its state, or locks its entries](crowded-loses-state.md) | `money/waiting-calls-crowd-out-state`, `money/tuple-key-locks-escrow`, `break-machine3/given-back-entry-loses-place` | [`LongSearchTest`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java), [`WholeCallsTest.anEntryThatGoesBackIsStillOlderThanTheEmptyOne`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java) |
| [A cursor such as `0.1` on a pruned validator skips every receipt up to the present](cursor-in-genesis-skips-all.md) | `break-clients6/cursor-0.1-skips-all` | [`ShelfTest.aCursorWithinTheGenesisSkipsNothingThatIsPruned`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [One false cursor made a follower deaf for good](cursor-index-out-of-range.md) | `users/cursor-index-out-of-range` | [`HistoryTest.aCursorThatNoValidatorTakesIsAFalseAnswer`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.oneLiarDoesNotKeepAQuietFollowerInThePast`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a cursor that no validator takes" |
| [Java's plain `next()` does not give cuts again that the caller's own stage read and dropped](cuts-that-a-caller-reads-and-drops.md) | none | [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java) |
| [Damage that a peer's request meets is ignored](damage-met-in-serving.md) | `ops/served-damage-stays-ready` | [`StateOnDiskTest.damageThatOnlyAPeersFetchMeetsIsMendedAfterThatFetch`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java), [`LogTest.damageThatAReadHasMetGoesWithTheRecordsAroundIt`](../../foundation/host/src/test/java/tollgate/host/LogTest.java) |
| [Damage in an archive's cuts was only logged, or cost whole cuts too](damaged-cuts-only-logged.md) | none | [`DamagedCutsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedCutsTest.java) |
| [One flipped bit in `handovers.json` stops every start](damaged-handovers-file-stops-every-start.md) | `scale/damaged-handovers-file-stops-every-start` | [`MissedHandoverTest.aDamagedRecordOfHandoversIsMended`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java) |
| [A validator that finds its history damaged says that a payment never ran](damaged-history-denies-receipts.md) | `operator/damaged-newest-history-is-hidden`, `core/damage-answers-pruned` | [`DamagedHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java) |
| [A start with no whole snapshot makes a whole vote log count as lost](damaged-state-counts-as-lost.md) | `operator/damaged-state-counts-as-lost` | [`StateOnDiskTest.oneThatStartsWithNoWholeSnapshotStillVotesWhenItIsNeeded`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java) |
| [A node took a dropped idle connection for a failed source](dead-kept-connection-fails-a-source.md) | none | [`ApiQueryTest.onlyARequestThatAKeptConnectionDroppedIsSentAgain`](../../network/node/src/test/java/tollgate/node/ApiQueryTest.java) |
| [A stranger's empty call let a deadline beat a timely one](deadline-beats-a-timely-call.md) | `deadline-beats-a-timely-call` | [`LateCallsTest`](../../ledger/state/src/test/java/tollgate/state/LateCallsTest.java) |
| [A deadline beat a queued call that did not import its contract](deadline-beats-a-queued-call.md) | none | [`QueuedWaysTest`](../../ledger/state/src/test/java/tollgate/state/QueuedWaysTest.java) |
| [A deadline beat a timely call that came by an open name](deadline-beats-a-call-on-an-open-name.md) | none | [`LateOpenCallsTest`](../../ledger/state/src/test/java/tollgate/state/LateOpenCallsTest.java) |
| [A deadline beats a call that was accepted in time but needs over one slice to arrive](deadline-beats-long-call.md) | `ledger/N40-deadline-beats-call`, N40 | [`HeldUpTest.aLongCallThatWasAcceptedInTimeIsServedBeforeTheDeadline`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`DeadlineTest.soDoesALongOneThatImportsTheContract`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) and the three after it |
| [An escrow whose deadline was in seconds was returned at once](deadline-in-seconds.md) | `deadline-in-seconds` | [`TimeArgumentsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/TimeArgumentsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [A validator whose disk had hung or filled was not counted as out](deaf-validator-not-counted.md) | none | [`WhoIsOutTest.soIsOneWhoseDiskHangsThoughItStillSends`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java) |
| [Dear cuts pile up until nothing gets in](dear-cuts-pile-up.md) | none | [`DearCutsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DearCutsTest.java) |
| [Dear timers starved cheap ones](dear-timers-starve-cheap-ones.md) | `dear-timers-starve-cheap-ones` | [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java) |
| [A hundred readers of one dear view hold up all reads](dear-views-hold-up-all-reads.md) | `api/dear-views-hold-up-all-reads` | [`FloodTest.readsThatOverrunArePaidForByTheirOwnConnections`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java) |
| [A declined direct debit still writes the "paid" state](declined-debit-erases-debt.md) | `break-programs/declined-debit-erases-debt`, `break-heap/declined-debit-still-erases-debt`, `break-heap/declined-debit-drops-earlier-payment` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [Heavy calls that had waited shut everyone else out](delayed-calls-fill-every-cut.md) | `ledger/waiting-heavy-calls-stall-everyone` | [`CutSharesTest.heavyCallsThatHaveWaitedLeaveRoomForNewOnesAndOthersThatWaited`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) |
| [When a validator died, two fast clocks of four made time jump](denied-time-comes-back.md) | `core/two-fast-clocks-jump-time`, `break-core/slow-clocks-in-turn-stop-time` | [`ClockTest.norIsOneThatMoreThanMayBeFaultyHaveDeniedWhenOneOfThoseDies`](../../network/consensus/src/test/java/tollgate/consensus/ClockTest.java), [`SlowClockTest.norDoTwoThatAreSlowInTurn`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java) |
| [When a plain run frees over 32 deposits, the rest are booked as releases](deposit-comes-back-as-release.md) | `plain/deposit-comes-back-as-release` | [`BooksAddUpTest.manyDepositsThatOneRunFreesComeBackAsDeposits`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java) |
| [Adding two validators to a devnet, as documented, stops it for good](devnet-growth-stalls.md) | `record/devnet-growth-stalls` | [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [Two development networks that started together could be given one port](devnets-share-a-port.md) | none | [`LoopbackPortsTest`](../../tools/launch/src/test/java/tollgate/launch/LoopbackPortsTest.java) |
| [A direct debit that is used up duplicates the state, or drops it](direct-debit-state.md) | `programs/allowance-duplicates-state`, `programs/allowance-loses-state`, `programs/long-text-voids-state` | [`RewritesTest.stateBesideDirectDebitsIsNeverLostAndNeverDoubled`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the story `direct-debits.txt`](../../calculus/machine/src/test/resources/scenarios/direct-debits.txt), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [The documented upgrade of an idle network from before 0.3.0 leaves data that no release will run](documented-upgrade-strands-idle-network.md) | `operator/documented-upgrade-strands-idle-network` | [`NodeCommandTest.aRefusedStartLeavesAnEarlierReleasesFolderAsItWas`](../../tools/cli/src/test/java/tollgate/cli/network/NodeCommandTest.java) |
| [The door calls a deployment `invalid` that runs after a switch of rules](door-calls-invalid-what-can-run.md) | `commands/x1-invalid-then-runs`, X1 | [`SwitchingRulesTest.aProgramThatOnlyTheNewCheckerReadsIsTurnedAwayUntilTheSwitch`](../../tools/sim/src/test/java/tollgate/sim/stories/SwitchingRulesTest.java), [`AdmittedTest.aProgramOfAVersionThatNoReleaseKnowsYetIsNotCalledInvalid`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java) |
| [The door admitted wide formulas that every cut drops](door-ships-wide-formulas.md) | none | [`AdmittedTest.aWideFormulaThatACutWouldDropIsNotShipped`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java) |
| [`a.f(b)` skips the service's own `f`](dot-call-skips-own-method.md) | `contracts/dot-call-skips-own-method` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a dot calls the service's own method too" |
| [After a restart of nearly all as an epoch ends, the wait for silent validators came twice](doubt-waited-twice.md) | `record6/doubt-waited-twice`, K65 | [`HandoverCrashTest.aRestartOfNearlyAllAsAnEpochEndsWaitsOnceForTheSilent`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [A stranger voids an escrow by a fixed key, a choice of literals, a sum or a set of Ints](doubts-too-trusting.md) | `break-programs/missing-value-voids-escrow`, `break-programs/sum-overflow-voids-state`, `break-programs/text-or-int-set-voids-escrow`, `break-heap/sentinel-or-minus-voids-escrow`, `break-heap/timer-contract-voids-escrow` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A stop of all just after a handover can cost archives the last epoch's cuts](downtime-ages-past-epochs.md) | none | [`VotingArchiveTest.aStopOfAllJustAfterAHandoverDoesNotAgeTheEndedEpochsCuts`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java) |
| [`a * b / c` overflows at 64 bits in a draw's amount](draw-amount-overflows.md) | `contracts/draw-amount-overflows` | [`ServiceCallsTest.aDrawsAmountIsExactLikeOtherArithmetic`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java) |
| [The random programs were too tame to catch the halts, or a drift by identity hashes](drift-tests-too-small.md) | N64 | [`RandomProgramsTest`](../../ledger/state/src/test/java/tollgate/state/RandomProgramsTest.java) |
| [The rest of a split item went home, while the map still listed it](dropped-rest-empties-item.md) | `programs4/dropped-rest-empties-item` | [`AdviceTest.theRestOfAnItemGoesBackUnderItsKey`](../../calculus/machine/src/test/java/tollgate/machine/AdviceTest.java) |
| [A dry run kept the deposit of an empty purse](dry-run-keeps-an-empty-purse.md) | `dry-run-keeps-an-empty-purse` | [`ServiceEndTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [A dry run says `executed` of a deployment that can never run](dry-run-passes-what-cannot-run.md) | `guards/dry-run-passes-what-cannot-run` | [`HeavyRequestsTest.aDryRunRefusesWhatNoSignatureCouldMakeRun`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [A dry run carried the signatures, so whoever saw it could make the payment](dry-run-pays.md) | `clients/dry-run-pays` | [`OneValidatorsWordTest.aDryRunCarriesNoSignature`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A dry run of a payment that was made says that it never ran](dry-run-says-never-ran.md) | `clients6/dry-run-says-never-ran` | [`DryRunRouteTest`](../../network/api/src/test/java/tollgate/api/DryRunRouteTest.java), [`UserCommandsTest.aDryRunOfAFileNeverSaysThatItHasNotRun`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java) |
| [A dry run shows tokens as held that the real run returns](dry-run-shows-false-hold.md) | `ledger/dry-run-shows-false-hold`, `ledger/N17-dry-run-opened-and-closed-purse`, N17 | [`DryRunTest`](../../ledger/state/src/test/java/tollgate/state/DryRunTest.java) |
| [`deploy --dry-run` passed what `deploy` refused, and `--out` asked a validator without saying why](dry-run-skips-checks.md) | none | [`UserCommandsTest.aDryRunIsRefusedWhatItsDeploymentWouldBe`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`OfflineCommandsTest.aProductThatTheSupplyDecidesIsWrittenOnceItsAdviceIsFollowed`](../../tools/cli/src/test/java/tollgate/cli/user/OfflineCommandsTest.java) |
| [A dry run passes a call whose message then faults](dry-run-skips-messages.md) | `commands/K18-dry-run-skips-messages`, K18 | [`DeceptionTest.aDryRunDoesNotVouchForMessagesThatItHasNotRun`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A dry run of `upgrade --withdraw` exits with 0 though nothing is posted](dry-withdrawal-passes.md) | none | [`DeceptionTest.aWithdrawalThatTakesNothingBackFails`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A stranger's bad call retires a program, if the program's own timer wakes it](early-call-retires-program.md) | `contracts/early-call-retires-program`, `break-machine/second-wait-retires-program` | [`RightPartyTest.aBadCallThatTheProgramsOwnTimerWakesDoesNotRetireIt`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [A service that ends early frees its label for other code](early-end-frees-the-label.md) | `commands/K1-early-end-frees-the-label`, K1 | [`ServiceEndTest.noOtherCodeEverTakesTheLabelOfAServiceThatEndedEarly`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [`host start` makes no archive of a successor that joins before the old one leaves](early-successor-prunes.md) | `ops5/early-successor-prunes` | [`FoundingCommandsTest.aSuccessorThatJoinsBeforeTheArchiveLeavesIsOneToo`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java) |
| [Eight more changes of committee made an archive's successor forget the leaver](eight-changes-forget-leaver.md) | `ops4/eight-changes-forget-leaver`, `break-saved4/marked-archive-forgets-leaver` | [`MovedValidatorsTest.anArchiveStillKnowsALeaverAfterManyChanges`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java), [`BackfillTest.oneThatLeftLongAgoIsAskedByAnArchiveUntilTheGapIsGivenUp`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [A split's `else ()` can waive a price](empty-else-waives-a-price.md) | none | [`ShortfallsTest.aShortfallNeverPassesForAPayment`](../../calculus/prover/src/test/java/tollgate/prover/ShortfallsTest.java) |
| [Builds that run side by side can leave empty jars in Maven's cache](empty-jars-in-maven-cache.md) | none | none: it is a race inside Maven |
| [A list of no items hid a huge type](empty-list-hides-a-huge-type.md) | `empty-list-hides-a-huge-type` | [`ServiceRulesTest.java`](../../calculus/kernel/src/test/java/tollgate/kernel/service/ServiceRulesTest.java) |
| [A `return` for an empty stack, or after a fee, kept a sale](empty-or-part-payment-keeps-the-sale.md) | `empty-or-part-payment-keeps-the-sale` | [`MovesTest.aCallerGetsOutOfNoPriceByGivingLess`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [`()` proves as an import's stack of an asset, and aborts](empty-stack-aborts-an-import.md) | `contracts/empty-stack-aborts-an-import` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "an import's empty stack names its asset" |
| [`endAt` drops timers that were due, and a late timer's `endAt` is dropped](end-drops-due-timers.md) | `plain/end-in-the-past-drops-due-timers`, `ledger/late-renewal-pays-but-service-ends` | [`ServiceEndTest.anEndInThePastDropsNoTimerThatWasDue`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [A call to an upgradable contract holds its publisher's timers after it has ended](ended-call-holds-deadlines.md) | `break-machine3/ended-call-holds-deadlines` | [`DeadlineTest.aRunThatHasEndedHoldsNoneOfThatPublishersTimers`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) |
| [A service that had ended itself paid again in the same block](ended-service-called-again.md) | none | [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [An entry's own values got no check for a fault that comes on every call](entries-lock-their-tokens.md) | `programs4/keyed-entry-locks`, `programs4/heavy-argument-voids-close` | [`LocksTest.anEntryIsStateWhicheverCallMadeIt`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.anArgumentIsWeighedInAContractToo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`TotalsTest.aTestOfATextsBytesKeepsItsEntryPayable`](../../calculus/machine/src/test/java/tollgate/machine/TotalsTest.java) |
| [A second crash at a handover could leave a validator without its state](epoch-recorded-on-a-doomed-snapshot.md) | none | [`RunningHandoverTest.aRestartRecordsTheNextEpochOnlyOnAStateThatStays`](../../tools/sim/src/test/java/tollgate/sim/stories/RunningHandoverTest.java) |
| [An escaped quote means two things](escaped-quote-makes-another-key.md) | `commands/escaped-quote-makes-another-key` | [`NamedColumnsTest.anArgumentsTextHasTheEscapesOfTheSource`](../../tools/cli/src/test/java/tollgate/cli/language/NamedColumnsTest.java) |
| [`events --after 0` failed once anything had been pruned](events-after-0-pruned.md) | `clients/events-after-0-pruned` | [`EventsFromZeroTest`](../../tools/cli/src/test/java/tollgate/cli/user/EventsFromZeroTest.java) |
| [A follower of all that is kept skipped payments](events-from-0-skip-the-middle.md) | `users/events-from-0-skip-the-middle` | [`HistoryTest.allThatIsKeptBeginsWithTheOldestAnywhereAndHasNoGap`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "all that is kept begins" |
| [A reader of "all that is kept" skips payments that its named, ready archive has](events-skip-a-late-archive.md) | `followers/events-skip-a-late-archive` | [`FollowersTest`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java), [`witnesses.test.ts`](../../clients/typescript/test/witnesses.test.ts) |
| [A validator whose config has `everyCut` never returns after missing a handover](everycut-validator-stranded.md) | none | [`MissedHandoverTest.aMemberMovesOnThoughItWouldRunEveryCutAsAFollower`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java) |
| [`deploy` refused a total that fell by exactly what was paid out](exact-payout-refused.md) | none | [`LocksTest.anAmountThatIsWrittenTwiceIsStillWhatWasPaidOut`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [After a change of committee, the explorer counts the founders](explorer-counts-founders.md) | `clients6/explorer-counts-founders` | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts), "the count follows a change of committee, in an open page too" |
| [A stranger ended a standing payment by filling the ledger](full-ledger-ends-a-standing-payment.md) | `full-ledger-ends-a-standing-payment` | [`FullLedgerTimersTest`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTimersTest.java) |
| [An heir who spent the first part of a late inheritance did not get the rest](heirs-purse-goes-between-parts.md) | none | [`EstatesTest.anHeirWhosePurseGoesAfterEachPartGetsTheNext`](../../ledger/state/src/test/java/tollgate/state/EstatesTest.java) |
| [While liars keep the queue long, a large honest block may never fit a cut](large-blocks-starve-behind-a-queue.md) | none | [`UnrunTest.aLaneThatOwesNothingGetsALargeBlockInWhileOthersKeepThePoolFull`](../../network/consensus/src/test/java/tollgate/consensus/UnrunTest.java) |
| [The audit takes a queued receipt for a run](audit-takes-queued-for-run.md) | none | [`ServicesAuditTest.aReceiptThatOnlySaysQueuedIsNoPartOfTheRun`](../../tools/load/src/test/java/tollgate/load/audit/ServicesAuditTest.java) |
| [Final deployments are deleted after two minutes, with room to spare](final-deployments-are-deleted.md) | none | [`LastCopyTest.aLateArchiveGetsEveryCutWhoseReceiptsAreKept`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [The explorer cuts a term's amount short, and hides upgrades](explorer-hides-terms.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [On a phone, the explorer cuts amounts in mid-number](explorer-cuts-amounts.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [The explorer named false counterparties, and stated what it did not know](explorer-false-statements.md) | the explorer's faults 1 to 6 | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [Back loses the explorer's place in a history](explorer-forgets-its-place.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [The explorer does not ask again after `busy`](explorer-gives-up-on-busy.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [The explorer links an upgrade to no one's purse, and leaves an asset in terms unnamed](explorer-misnames-upgrades.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [The explorer's search finds neither an asset's name nor `PUBLISHER@ID/label`](explorer-misses-assets.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [The explorer shows an upgraded service's old source, unmarked](explorer-shows-replaced-source.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [A split that found too few tokens still emptied the item of a collection](failed-split-empties-item.md) | `contracts/failed-split-empties-item`, `break-prover/second-split-empties-item`, `break-prover3/split-pieces-empty-item` | [`RightPartyTest.aSplitThatFindsTooFewTokensLeavesAnItemInItsCollection`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`ThirdPartiesTest.noClaimForTooMuchEmptiesAnItem`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java) |
| [After a failed sync, a restart trusts votes that never reached the disk](failed-sync-trusted.md) | N49, H | [`LogTest.whatAFailedSyncLeftInTheCacheIsNotTakenForDurable`](../../foundation/host/src/test/java/tollgate/host/LogTest.java), [`ThreadLoopTest.aDiskThatFailsAJobWhileTheLoopClosesIsReported`](../../network/node/src/test/java/tollgate/node/host/ThreadLoopTest.java) |
| [A payment that ran, or could still run, was said never to have run](false-never-ran.md) | `clients/n21-false-expired`, `commands/x1-invalid-then-runs`, N21, X1 | [`HandoverTest.thoseWhoHaveLeftCannotCallAPaymentExpired`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`OneValidatorsWordTest.whatLaterRulesMayTakeIsNotInvalid`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One validator's false pin bound a call to code that was not yet on the ledger](false-pin.md) | `commands/x13-false-pin`, X13 | [`OneValidatorsWordTest.aPinIsNotOneValidatorsToChoose`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [Liars who are most of a region can make themselves its only relays](false-reports-of-presence.md) | N32, K38 | [`BoundsUnderFaultsTest.norDoTheyIfTheyAreMostOfOneRegion`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BypassTest`](../../network/consensus/src/test/java/tollgate/consensus/BypassTest.java) |
| [A fast clock's announcement of new rules outlived its validator](fast-clock-announces-for-long.md) | none | [`SwitchCertificateTest.aFastClocksAnnouncementCountsNoLongerThanAnyOther`](../../network/validator/src/test/java/tollgate/validator/rules/SwitchCertificateTest.java) |
| [A bad index, key or size can fault every call before it takes the pot](fault-bars-the-way.md) | `prover/fault-bars-the-way` | [`LocksTest.anImportsAnswerMayBarTheWayToo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.soMayAnIndexAKeyOrASize`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.soMayTheTimeOrAPartysOwnEntry`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.norDoesALength`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [A fault put an entry back behind the empty one, and a gift was paid again](fault-leaves-an-empty-entry.md) | `programs4/fault-leaves-empty-entry` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [The witness's default run left out the rounds that failed, and some checks became looser after 0.3.0](fault-tests-loosened.md) | T1, T7, T8, T11 | [`LateDepositsTest`](../../tools/load/src/test/java/tollgate/load/audit/LateDepositsTest.java), [`AuditTest.anAcceptedRunFaultsForRoom`](../../tools/load/src/test/java/tollgate/load/audit/AuditTest.java) |
| [A caller faulted one activation of its call, and kept what the others had done](fault-undoes-half-a-call.md) | `programs4/buyer-voids-auto-release`, `programs4/paid-before-marked`, `break-prover4/imported-gift-paid-twice`, `break-prover4/tuple-voids-release` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.aCallToAnImportWithTokensMayPay`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`LocksTest.aPaymentIsAtStakeInsideATupleToo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [A run that prints much loses faults from its receipts](faults-lost-from-receipts.md) | `ledger/faults-lost-from-receipts`, X16 | [`ToldFaultsTest`](../../ledger/state/src/test/java/tollgate/state/ToldFaultsTest.java) |
| [Validators halt at a change of committee if followers are reading old cuts](feed-read-halts-validators-at-handover.md) | `consensus/feed-read-halts-validators-at-handover` | [`HearsayTest.readsOfOldCutsOutlastAHandover`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java) |
| [One passing fault of the archive ends the feed as `pruned`](feed-says-pruned-of-busy-archive.md) | `clients/feed-says-pruned-of-busy-archive` | [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts), [`FollowersTest`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java) |
| [A fetch from several damaged copies could fail in the same way for ever](fetch-repeats-its-failure.md) | `store/fetch-repeats-its-failure` | [`StateOnDiskTest.damageThatOnlyAPeersFetchMeetsIsMendedAfterThatFetch`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java) |
| [Cuts that fill only part of a gap are never written, so a restart loses them](fetched-cuts-never-written.md) | `followers/fetched-cuts-never-written` | [`LastCopyTest.cutsThatFillPartOfAGapOutliveAPowerCut`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [Sound keyed escrows were refused, with advice that locked their tokens](filed-entry-taken-for-empty.md) | `break-prover4/turn-advice-locks-escrow` | [`AbsencesTest.anEntryIsAskedForWithNoOtherInHandOrWithATurn`](../../calculus/prover/src/test/java/tollgate/prover/AbsencesTest.java) |
| [Clients never asked a `filling` archive for history](filling-archive-is-never-asked.md) | `exchange5/filling-archive-is-never-asked` | [`HistoryTest.anArchiveThatIsFillingGivesWhatItHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [An API whose URL ended in a slash could not be reached](final-slash-hides-an-api.md) | none | [`EndpointTest.aFinalSlashOfTheBaseChangesNoPath`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java), [`ApiQueryTest`](../../network/node/src/test/java/tollgate/node/ApiQueryTest.java), [`peer.test.ts`](../../clients/typescript/test/peer.test.ts) |
| [The first fix for missing entries broke sound contracts](first-fix-of-missing-entries.md) | `break-machine4/else-at-once-pays-twice`, `break-machine4/else-at-once-misses-answer`, `break-machine4/held-else-takes-late-call`, `break-machine4/other-contract-locks`, `break-machine4/locked-calls-stall-network`, `break-machine4/lock-holds-close`, `break-machine4/rationed-call-spins` | [`PassedCallsTest.anEntryThatIsOnItsWayThroughOthersIsStillWaitedFor`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aLoopHoldsNoLaterDeadlineThoughBothBranchesSendOnItsName`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aLoopInAnUpgradeHoldsNoneOfThePublishersOtherPrograms`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aCallDoesNotWaitForAListenerThatComesLastInItsOwnRun`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) |
| [A cell's first value read a later cell through a method](first-value-through-a-method.md) | none | a story in the compiler's [`sources.txt`](../../calculus/service-compiler/src/test/resources/sources.txt) |
| [After an upgrade, any fault in the first version destroys the state](first-version-loses-upgrades-state.md) | `contracts/first-version-loses-upgrades-state` | [`RightPartyTest.andOneInTheFirstVersionPutsBackWhatAnUpgradeLeft`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [A paid flood fills every validator's disk with receipts](flood-fills-disks.md) | N45 | [`SmallDiskTest`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java), [`ShelfTest.aFullDiskPrunesNothingInsideTheHour`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [`follow --source` silently turns `everyCut` off](follow-drops-every-cut.md) | `followers/follow-drops-every-cut` | [`FollowCommandTest.aNewSourceLeavesEveryCutOn`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java) |
| [`receipt` exited 0 for a refused payment of which only a follow-up was kept](follow-up-taken-for-outcome.md) | `core/pruned-refusal-exits-0` | [`UserCommandsTest.aFollowUpIsNotTakenForTheOutcome`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java) |
| [Histories leave out old payments while a follower archive says `not-ready`](follower-archive-not-ready-is-skipped.md) | `clients/follower-archive-not-ready-is-skipped` | [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts) |
| [A follower answers `pending` to every resubmission of a deployment whose receipt it has](follower-says-pending-of-what-has-run.md) | `record/follower-says-pending-of-what-has-run` | [`FollowersTest.aCopyThatRunsWhileItsDoorChecksItStillGetsItsReceipt`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java) |
| [After an outage, a follower admits a resent deployment but does not pass it on for up to 96 s](follower-sits-on-a-resent-deployment.md) | `record/follower-sits-on-a-resent-deployment` | [`FollowersTest.whatIsSentAgainAfterAnOutageIsPassedOnAtOnce`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java) |
| [A follower from 0 skipped, in silence, what only one validator kept](follower-skips-what-one-keeps.md) | `apps/cut-off-archive-skipped`, `apps/liar-hides-longest-keeper`, `break-clients/false-pruned-notice` | [`HistoryTest.anArchiveThatIsCutOffStillGivesWhatItHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.norWhatOnlyOneOfThemKeeps`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A follower's explorer says 4 of 4 with two validators dead](followers-explorer-counts-the-dead.md) | none | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [Followers stayed stale after every validator had moved](followers-miss-a-move.md) | none | [`MovedValidatorsTest.aRunningFollowerFindsAValidatorWhereAnEditHasMovedIt`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java) |
| [A lying leader could have honest relays ignored, and stretch its own timeout](forged-mandate-blames-relays.md) | `tester/forged-mandate-blames-relays` | [`StandInTest.aLeaderCannotHaveHonestRelaysBlamedForAMandate`](../../tools/sim/src/test/java/tollgate/sim/stories/StandInTest.java), and `aLeaderThatMakesNoCutsGainsNoTimeByHandingItsTermToItself` |
| [With `--purse` forgotten, the first signer puts up the co-signer's bond](forgotten-purse-draws-on-the-caller.md) | `contracts/K8-forgotten-purse-draws-on-the-caller`, K8 | [`SponsoringTest.aPurseThatMayHaveBeenForgottenIsNotTheCallers`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts) |
| [A party whose purse was forgotten silently became the caller](forgotten-purse-is-the-callers.md) | none | [`DraftTest`](../../tools/cli/src/test/java/tollgate/cli/user/DraftTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts), [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java) |
| [After a fork, the chosen branch cannot go on if the other reached higher views](fork-runbook-never-resumes.md) | `operator/fork-runbook-never-resumes` | [`ForkTest.theBranchThatOperatorsChooseGoesOnThoughTheOtherWentFurther`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [The runbook's mending of a fork left the network stalled](fork-runbook-stops-short.md) | none | [`ForkTest.theRunbookMendsItWithDefaultSettings`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java), for the validators' steps |
| [A branch that is over 100 heights shorter never sees the fork](fork-unseen-by-the-shorter.md) | `operator/fork-unseen-runbook-halts` | [`ForkTest.oneThatHearsOfAFarLongerBranchKeepsComparingCertificates`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [Formatting keys that have voted starts a second history](format-starts-second-history.md) | `upkeep/format-starts-second-history` | [`FoundingCommandsTest.aHostKeepsItsOperatorsSettingsAndNeverFormatsAKeyThatHasVoted`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`VoteMarkTest.aVoteInAnyEpochOfThisNetworkShows`](../../network/node/src/test/java/tollgate/node/config/VoteMarkTest.java) |
| [`format` passed without the list of balances](format-without-balances.md) | none | [`FoundingCommandsTest.genesisNeedsOnlyCardsAndEachOperatorFormatsOnce`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java) |
| [Validators that had left were witnesses again once one said `pruned`](former-validators-bear-out.md) | none | [`HandoverTest.norCanTheyBearOutAnAnswerOnceALiarCallsItPruned`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "those who have left bear out nothing" |
| [A small past committee could plant false history under a gap](founder-forges-history-under-a-gap.md) | none | [`BackfillTest.aCertificateThatTodaysLiarsCouldHaveMadeProvesNoUnlinkedBatch`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [Liars who were a quorum of an ended epoch stop today's network for good](founder-stops-grown-network.md) | `consensus/founder-stops-grown-network` | [`HearsayTest.aSoleFoundersFalseCheckpointStopsOnlyThoseWhoHearItFromMoreThanCanLie`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java) |
| [`deploy` judged a plain import by its `from` file](from-file-hides-the-real-import.md) | none | [`AuditTest.aFromFileDoesNotVouchForThePinnedCode`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [A stack goes back to its payer in a frozen payment's `else`](frozen-else-loses-the-piece.md) | `contracts/frozen-else-loses-the-piece`, `contracts/manuals-else-overwrites-a-debt` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "the else of a frozen payment says what becomes of the stack" |
| [Frozen money could be pledged to another service](frozen-stack-pledged.md) | none | [`AssetsTest`](../../ledger/state/src/test/java/tollgate/state/AssetsTest.java) |
| [A follower of 1 GiB with TLS passes that when its API is full](full-api-passes-one-gib.md) | none | [`MemorySharesTest`](../../tools/launch/src/test/java/tollgate/launch/MemorySharesTest.java), [`LeastMemoryTest`](../../network/api/src/test/java/tollgate/api/http/LeastMemoryTest.java) |
| [A full ledger turns away two things that need no room](full-ledger-and-services.md) | `ledger/full-ledger-aborts-a-call-that-adds-nothing`, `ledger/full-ledger-refuses-a-purse-held-in-a-service` | [`ServiceCallsTest.aFullLedgerPaysAPurseWhoseTokensAreAllInAService`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java), and `AssetsTest.aFullLedgerRunsACallThatEmptiesAsManyAccountsAsItOpens` |
| [A full ledger refuses a payment to a purse whose tokens are all held](full-ledger-refuses-open-purse.md) | `ledger/full-ledger-refuses-existing-purse` | [`DepositTest.aFullLedgerPaysAPurseWhoseTokensAreAllHeld`](../../ledger/state/src/test/java/tollgate/state/DepositTest.java) |
| [A full ledger voided a timer's payment to a plain name](full-ledger-voids-a-timers-send.md) | `full-ledger-voids-a-timers-payment` | [`CutSharesTest.aFullLedgerVoidsNoTimersSend`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) |
| [Validators give up a gap while its only holder is away, and certified receipts are then lost](gap-given-up.md) | `operator/gap-given-up-receipts-lost`, `record/gap-given-up-while-holder-is-down` | [`BackfillTest.peersThatAreFillingOrReplayingDoNotSpeakForOneThatIsAway`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.whatAQuorumHasPrunedIsGivenUpAndAskedForAgainWhenAPeerReturns`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [A voting archive whose answer a proxy garbles passes for pruned](garbled-voting-archive-passes-for-pruned.md) | none | both clients run [the table of inquiries](../../vectors/inquiries.txt), whose rows with `false-answer` show it |
| [Generated contracts showed faults that the prover's checks did not know](generated-hostile-callers.md) | `generated/hostile-callers` | [`HostileCallersTest`](../../calculus/machine/src/test/java/tollgate/machine/HostileCallersTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [TypeScript replaces the pin that it is given, and signs for other code](given-pin-is-replaced.md) | `clients/given-pin-is-replaced` | [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts), [`DeceptionTest.anUpgradeShowsByNameAndById`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [Callers could still grow a value until the close faulted](growth-behind-a-delete.md) | `prover/growth-behind-a-delete`, `break-prover/small-set-twice`, `contracts/name-opened-as-a-box`, `break-prover3/argument-in-items-voids-close` | [`ThirdPartiesTest.noCallerGrowsAValueUntilTheCloseCannotReportIt`](../../calculus/machine/src/test/java/tollgate/machine/ThirdPartiesTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.anArgumentInEachItemIsWeighed`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [Plain calls grew the ledger past its capacity](growth-past-capacity.md) | K32 | [`FullLedgerTest`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java), [`CutSharesTest.plainCallsThatDrawNothingDoNotEither`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java), [`CutSharesTest.smallOnesLeaveALargeOneItsRoom`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) |
| [A query with half a character reads another key's row](half-a-character-reads-another-row.md) | `api/half-a-character-reads-another-row` | [`JsonTest.halfACharacterIsNotTakenForAnother`](../../network/schema/src/test/java/tollgate/schema/JsonTest.java) |
| [A handler of Java's feed that asked for more got its own cuts again](handler-that-asks-on-gets-its-cuts-again.md) | none | [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java) |
| [A crash as an epoch ends leaves the next committee with no state, for good](handover-crash-loses-state.md) | `record/handover-crash-loses-state`, `operator/damage-at-handover-strands-validator` | [`HandoverCrashTest.thoseWhoStayHaveTheLastStateThoughAllCrashAndTheLeaverNeverReturns`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [A validator that leaves never answers those who wait for what it had admitted](handover-drops-waiters.md) | none | [`ChangingCommitteeTest.aLeaverTellsAllWhoWaitForWhatNoCutHasTaken`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java) |
| [Each handover leaves the state's files open](handover-leaks-files.md) | `operator/handover-leaks-state-files` | [`DataFolderTest.closingItClosesTheStoresFiles`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [A handover on the other branch of a fork is followed, and deletes the state](handover-of-another-branch.md) | `operator/fork-with-handover-destroys-branch` | [`ForkTest.aHandoverOnAnotherBranchStopsWhoeverHasGonePastItAndIsNeverFollowed`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [A change of committee stops receipts for over 2 s in a large or busy network](handover-pause.md) | N22 | [`ChangingCommitteeTest.norDoesOneWhoseStepsTakeTwiceAsLong`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java) |
| [A handover strands a validator that is one cut behind, so one fault stops receipts for 9 s](handover-strands-a-validator.md) | `consensus/handover-strands-a-validator` | [`HearsayTest.oneThatMissedOnlyTheLastCutsIsSoonBackForItsVote`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java) |
| [After enough changes of committee, every validator halts for good](handovers-outgrow-their-file.md) | `operator/handovers-outgrow-their-file` | [`NetworkFileTest.aFileWithAllTheHandoversThatThereIsRoomForCanBeRead`](../../network/schema/src/test/java/tollgate/schema/NetworkFileTest.java) |
| [A validator that never answered pages made proofs of old history slow](hanging-liar-slows-the-proof.md) | none | [`PageTallyTest.aValidatorThatHangsIsWaitedForOnlyWhileLittleIsProved`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A join that is turned away for its weight halts every validator](heavy-join-halts.md) | none | [`HeavyTermsTest.aJoinThatIsTooHeavyForItsMessagesIsDroppedIfItComesLast`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |
| [Heavy receives on open names faulted whoever sent there](heavy-squatter-voids-close.md) | `break-machine/heavy-squatter-voids-close` | [`HeavyTermsTest.heavyReceivesOnOpenNamesFaultNoOneWhoSendsThere`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |
| [Reading stored terms back runs a validator out of heap, or stops it for seconds](heavy-terms-fill-heap.md) | `ledger/nested-quotes-kill-network`, `proofs/nested-quotes-fill-heap`, `proofs/open-names-fill-heap`, `proofs/state-page-fills-heap`, `programs/state-query-kills-a-validator`, `proofs/quote-reload-stalls` | [`HeavyTermsTest`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java), [`MergeLoadsTest`](../../ledger/state/src/test/java/tollgate/state/MergeLoadsTest.java) |
| [Cuts that were held for an archive could not be served once their receipts were pruned](held-cuts-lose-their-proofs.md) | none | [`LastCopyTest.soDoesOneThatWasAwayForLongerThanItsSourcesKeepReceipts`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [Held money can change hands with no item in its owner's books](held-money-leaves-no-item.md) | K12, `commands/K12-held-money-leaves-no-item`, `plain/timers-deposit-only-comes-back`, `plain/long-message-keeps-its-prepaid` | [`ItemsTest.soIsItsRehoming`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), and two in [`BooksAddUpTest`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java) |
| [One read's timer ends the wait of later reads for a full certificate](held-reads-released-early.md) | a lead on promise H17 | [`ShortReceiptsTest.eachReadWaitsItsOwnSecondForTheFullCertificate`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java) |
| [An upgradable import of an import locks a pot, and `name` shows no such risk](hidden-import-locks-payouts.md) | `contracts/K3-hidden-import-locks-payouts`, K3 | [`DeceptionTest.anUpgradableImportOfAnImportIsShown`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`historyCeilingMiB` was accepted and did nothing](history-ceiling-is-ignored.md) | none | [`RetentionMarkTest.theCeilingOfAnEarlierReleaseIsRefusedWithWhatToDo`](../../network/node/src/test/java/tollgate/node/config/RetentionMarkTest.java) |
| [Rot in old receipts stays hidden, and a bad sector ends the validator](history-never-scrubbed.md) | none | [`DamagedHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java), [`ShelfTest.aScrubFindsAFlippedBitAnywhereAndLeavesAWholeShelfAlone`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java), [`BackfillTest.whatRotsAfterAScrubIsMendedByTheNext`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [One lying or stale validator could repeat or hide receipts in a history or stream](history-on-one-word.md) | `clients/events-replayed`, `clients/cursor-poisoned`, `clients/events-stuck-on-stale`, `clients/events-hang-on-paused`, `clients/ts-stream-stuck-on-large-receipt`, `clients/history-hole-on-stale`, `clients/events-replays-from-stale`, `operator/left-validator-hides-history` | [`HistoryTest`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A purse's list of holdings could leave places out in silence](holdings-incomplete.md) | N18 | [`HoldingsTest`](../../clients/java/src/test/java/tollgate/client/HoldingsTest.java) |
| [One missing height in an archive makes its successor give up all that is older](hole-hides-older-history.md) | `ops/hole-hides-older-history` | [`BackfillTest.anArchiveIsNotDoneUntilItHasWhatLiesUnderTheHoldersHoles`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`LeaverApiTest.itGivesTheHighestThatALeaverCanProveInAGap`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java) |
| [A validator that had not heard of a handover accused honest peers of a bad snapshot](honest-peer-blamed.md) | `record6/honest-peer-blamed` | [`HandoverCrashTest.aWipedValidatorThatHasNotHeardOfAHandoverBlamesNoOneForTheLastState`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [On four validators, honest peers drop a large fetch's requests, so it fails again and again](honest-peers-drop-a-fetchs-requests.md) | `scale/honest-peers-drop-a-fetchs-requests` | [`HearsayTest.aPeersOtherRequestsTakeNoPlaceOfItsFetch`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java) |
| [A node that was an epoch behind accused honest sources of a bad snapshot](honest-sources-accused-after-a-handover.md) | none | [`HandoverCrashTest.norDoesAFollowerForTheStatesOfTheNextEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [`host start --archive` does nothing for validators that run, or for an archive's successor](host-archive-ignored.md) | `ops4/host-archive-ignored` | [`FoundingCommandsTest.aHostRefusesNewSettingsForThoseThatRunAndMakesAnArchivesSuccessorOne`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java) |
| [After the data has moved, `host start --data` starts a follower's archive empty, at the old path](host-follower-ignores-data.md) | `operator/host-follower-ignores-data` | [`FollowCommandTest.aHostsFollowersTakeItsAddressAndMoveWithItsData`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java) |
| [`host start` opens a follower on every address, though the host was narrowed with `--listen`](host-follower-ignores-listen.md) | `operator/host-follower-ignores-listen` | [`FollowCommandTest.aHostsFollowersTakeItsAddressAndMoveWithItsData`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java) |
| [`host start` drops an operator's settings, pins old ports, and reports a dead validator as started](host-start-settings.md) | `upkeep/host-start-discards-settings`, `operator/host-keeps-old-ports`, `operator/host-start-false-success`, `break-saved/host-start-drops-edited-listen` | [`FoundingCommandsTest.aHostKeepsItsOperatorsSettingsAndNeverFormatsAKeyThatHasVoted`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`FoundingCommandsTest.aHostDoesNotTakeAnotherProcessAtItsPortForItsValidator`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java) |
| [`host stop` lists validators as stopped while they run](host-stop-says-stopped.md) | `ops6/host-stop-says-stopped` | [`FoundingCommandsTest.aHostFindsItsValidatorWhateverBecameOfItsLogs`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), and `aHostDoesNotStopAnotherKeysValidatorThatHasItsDataFolder` beside it |
| [Once a TLS certificate is renewed on disk, `host status` calls ready validators unready, and `host start` fails](host-unready-after-certificate-renewal.md) | `operator/host-unready-after-certificate-renewal` | [`NodeCommandTest.oneIsStillSeenToBeReadyOnceItsCertificateIsRenewedOnDisk`](../../tools/cli/src/test/java/tollgate/cli/network/NodeCommandTest.java) |
| [A follower never drops a slow or idle HTTP/2 connection](http2-slow-sender-never-dropped.md) | `api/http2-slow-sender-never-dropped` | [`MultiplexerTest.aSocketWithNoStreamIsDropped`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java) |
| [A validator whose disk hangs fills its heap](hung-disk-fills-the-heap.md) | K24, `api/K24-hung-disk-fills-the-heap` | [`StateOnDiskTest.oneWhoseDiskHangsIsNotReadyUntilItAnswers`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java) |
| [A validator whose disk hangs says that it is ready, and does not vote](hung-disk-says-ready.md) | `operator/hung-disk-says-ready` | [`StateOnDiskTest.oneWhoseDiskHangsIsNotReadyUntilItAnswers`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java) |
| [An image of an archive's disk took the original's hold](image-takes-an-archives-hold.md) | none | [`BootTest`](../../network/node/src/test/java/tollgate/node/host/BootTest.java) |
| [A stranger's bid spent the seller's coins](import-speaks-for-deployer.md) | `inputs/import-speaks-for-deployer` | [`DeputiesTest.aSendThatStrangersSetOffDoesNotSpeakForTheDeployer`](../../calculus/prover/src/test/java/tollgate/prover/DeputiesTest.java) |
| [A service that never ends lost its import, and locked its money](import-that-ends-locks-money.md) | none | [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [An incomplete audit exits with 0](incomplete-audit-exits-0.md) | `commands/K18-incomplete-audit-exits-0`, K18 | [`LoadCommandTest.anAuditThatLeavesSomethingOutFails`](../../tools/cli/src/test/java/tollgate/cli/load/LoadCommandTest.java) |
| [A handover just after a first vote could halt a validator](inspection-races-the-birth-mark.md) | none | [`DataFolderTest.aFolderCanBeInspectedWhileItsBirthIsNoted`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [The Java client took a 1xx response for the answer](interim-response.md) | `clients/interim-response` | [`EndpointTest.anInterimResponseIsNotTheAnswer`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java) |
| [A payment that 0.6.0 called `invalid` ran after the switch to rules 7](invalid-payment-runs-after-the-switch.md) | `invalid-payment-runs-after-the-switch` | [`WideFormulasTest`](../../ledger/state/src/test/java/tollgate/state/WideFormulasTest.java) |
| [One `join()` in a callback freezes the Java client for every thread](java-callback-freezes-client.md) | `edges/java-callback-freezes-client` | [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java) |
| [A Java follower that caught up kept every page, and ran out of heap](java-catch-up-fills-heap.md) | `exchange4/java-catch-up-fills-heap` | [`HistoryTest.aPageThatWasHandedOverIsNotKeptForTheRestOfItsWait`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java) |
| [Closing a Java client can leave `feed.next()` waiting for ever](java-feed-hangs-at-close.md) | `clients/java-feed-hangs-at-close` | [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java) |
| [Java's feed skips cuts, and their deposits, after a `next()` that timed out](java-feed-skips-after-timeout.md) | `clients/java-feed-skips-after-timeout` | [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java) |
| [Java's `news` fails with a wait of over a minute](java-news-fails-with-a-long-wait.md) | none | [`HistoryTest.newsWaitsNoLongerThanValidatorsAllow`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java) |
| [With only followers, Java and `tollgate call` cannot call a service once its first receipt is pruned](java-only-followers-cannot-find-old-service.md) | `clients/java-only-followers-cannot-find-old-service` | [`OneValidatorsWordTest`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java) |
| [In a private join, `caller()` is whoever called first](join-names-earlier-caller.md) | `programs/join-names-an-earlier-caller` | [`RewritesTest.whoeverCalledIsTheCallerAtTheEndOfAnyChain`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the story `stated-callers.txt`](../../calculus/machine/src/test/resources/scenarios/stated-callers.txt) |
| [With pruned history and one member down, new validators never become ready](joiners-never-ready.md) | `operator/joiners-never-ready` | [`DenialsTest`](../../network/validator/src/test/java/tollgate/validator/history/DenialsTest.java) |
| [An archive that joined the committee stopped keeping deployments](joining-archive-drops-cuts.md) | none | [`VotingArchiveTest`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java) |
| [Followers that join a committee which needs their votes stop the network](joining-followers-stall.md) | `followers/joining-followers-stall` | [`PromotionTest.twoJoinAtOnceThoughThoseWhoStayAreNoQuorum`](../../tools/sim/src/test/java/tollgate/sim/stories/PromotionTest.java) |
| [A joint purse's call to a contract that checks its caller and emits halts every validator](joint-caller-halts.md) | `proofs/caller-check-halts`, `ledger/joint-caller-halts-network` | [`PublishingTest`](../../calculus/machine/src/test/java/tollgate/machine/PublishingTest.java) |
| [Batches of empty entries stall a validator, and then end it](junk-batches.md) | `guards/junk-batches-out-of-memory` | [`ReservationTest.leavingBuysNoMoreOfTheDoorsTime`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`CrossingTest`](../../network/api/src/test/java/tollgate/api/CrossingTest.java) |
| [A junk committee change stops all of a validator's reads for 2 s](junk-changes-stop-all-reads.md) | `api/junk-changes-stop-all-reads` | [`ApiTest.junkIsNotChargedAsAChangeOfCommittee`](../../network/api/src/test/java/tollgate/api/ApiTest.java) |
| [The JVM's warnings break `--json`](jvm-warnings-break-json.md) | none | the check of a release in [`tools/test`](../../tools/test) |
| [The kept names of columns made a sound service too large](kept-names-overflow-the-program.md) | `kept-names-overflow-the-program` | [`ServiceUpgradeTest.theNamesOfAMuchUsedTypeFitItsProgram`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java) |
| [A pool paid one party twice when a share was kept and the rest dropped](kept-share-refunds-wrong-party.md) | `contracts/kept-share-refunds-wrong-party` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [An archive that was killed in a quiet spell lost cuts below its hold](killed-archive-outruns-its-hold.md) | none | [`LastCopyTest.soDoesOneThatLostPowerInAQuietSpell`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [In `lane.rho`, a confirmation paid a cheap load of the same name](lane-pays-a-decoy.md) | `lane-confirmation-pays-a-decoy` | [`LaneTest.aNameMeansOneLoad`](../../tools/load/src/test/java/tollgate/load/examples/LaneTest.java) |
| [A large answer ends a validator, freezes its API, or is never sent](large-answers.md) | `guards/batch-answer-out-of-memory`, `guards/large-json-answer-dropped`, `guards/large-receipt-reads-freeze-api`, the lead on JSON `/v1/cuts` | [`HeavyRequestsTest.aBatchOfCopiesOfALargeReceiptGetsAnAnswerForEach`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java), [`HeavyRequestsTest.receiptsWhoseJsonExceedsEveryBufferComeInAPageInAStreamAndWithTheirCuts`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java), [`ReservationTest.answersAreMadeInTurnAndNotForThoseWhoHaveLeft`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java) |
| [A call with over 768 KiB of imports is never judged beside other traffic](large-imports-starved.md) | `core/large-imports-starved` | [`IntakeTest.aCallWhoseImportsOutweighACutStillRunsBesideOthers`](../../ledger/state/src/test/java/tollgate/state/IntakeTest.java) |
| [One large mint is booked as a release](large-mint-is-no-mint.md) | `ledger/large-mint-leaves-no-mint-item` | [`ItemsTest.aMintOfMostOfASupplyIsAMint`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java) |
| [Two large programs fill a contract's list of names](large-programs-fill-a-list.md) | `programs/known-N15-large-programs-fill-a-list`, N15 | [`LimitsTest.aListHoldsTheNamesOfAnyProgramsAndACallLoadsFewOfThem`](../../calculus/machine/src/test/java/tollgate/machine/LimitsTest.java) |
| [Past 30 GiB of state, one returning validator halts every peer that it asks](large-state-halts-its-servers.md) | `scale/large-state-halts-its-servers` | [`HearsayTest.aHeadThatNoFrameHoldsComesInSlices`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java), [`PeersTest.aReplyThatNoFrameHoldsFailsOnlyItself`](../../network/validator/src/test/java/tollgate/validator/peers/PeersTest.java) |
| [A lost disk never comes back once the state is over 1 GiB for each peer](large-state-never-fetched.md) | `storage/large-state-never-fetched` | [`PeersTest.aPeerIsServedHoweverMuchItHasHad`](../../network/validator/src/test/java/tollgate/validator/peers/PeersTest.java), [`SlowFetchTest.aFetchThatEveryServerInterruptsKeepsWhatItHasGot`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java), [`DiskTest.aLoaderGoesOnFromTheChunksOfUnfinishedOnes`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java) |
| [Under a low limit on open files, a growing state halts the validator and blames the disk](large-state-runs-out-of-files.md) | `scale/large-state-runs-out-of-files` | [`StateLogTest.onlySoManySegmentsAreOpenHoweverLongTheLogIs`](../../network/validator/src/test/java/tollgate/validator/snapshot/StateLogTest.java) |
| [A validator that had crashed at a handover fed a false page](last-cut-fed-without-its-handover.md) | none | [`QuickChangesTest.aSourceThatCrashedJustBeforeItsMoveFeedsNoFalsePage`](../../tools/sim/src/test/java/tollgate/sim/stories/QuickChangesTest.java) |
| [An `else return` in a method's last statement kept a sale unpaid](last-else-return-keeps-the-sale.md) | `last-else-return-keeps-the-sale` | [`MovesTest.aCallerGetsOutOfNoPriceByGivingLess`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [A validator that comes late to the epoch after a recovery may wait for its operator](late-after-a-recovery-waits.md) | none | [`HandoverCrashTest.soDoesOneThatHearsOfTheEndLate`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [After a pause across the end, a timer got neither its next turn nor its `else`](late-batch-timer-skips-its-else.md) | `late-batch-timer-skips-its-else` | [`ServiceEndTest.aLateTimerThatGoesByTheClockGetsItsNextTurnOrItsElse`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [A late timer's `else` that renewed the service could not set a timer](late-else-cannot-set-a-timer.md) | none | [`ServiceEndTest.anElseThatRenewsTheServiceCanSetATimer`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [A joiner that runs `follow` after the handover joins as a lost disk, and the network halts](late-follower-joins-lost.md) | none | [`RunbooksTest.aJoinerThatFirstFollowsAfterItsHandoverVotes`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A leader that was 1 s late in everything was not replaced](late-leader-kept.md) | N63 | [`BoundsUnderFaultsTest.aLeaderThatIsLateInEverythingIsReplaced`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [A late timer renewed its service, but could not set itself again](late-renewal-cannot-set-its-next-timer.md) | `late-renewal-cannot-set-its-next-timer` | [`ServiceEndTest.aLateTimerThatRenewsItsServiceSetsItselfAgain`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [A private method's `else return` waived a price](helper-return-waives-price.md) | `helper-return-waives-price` | [`ShortfallsTest.norByAReturnToACallerThatSells`](../../calculus/prover/src/test/java/tollgate/prover/ShortfallsTest.java) |
| [A member that trails through two quick handovers fetches a snapshot](left-behind-at-two-handovers.md) | none | [`LeftBehindTest.itKeepsItsLedgerThroughTwoHandovers`](../../tools/sim/src/test/java/tollgate/sim/stories/LeftBehindTest.java) |
| [A lying server can hold up a leap for 18 s, and send more than was asked](liar-stalls-a-leap.md) | none | [`LeapFetchTest`](../../network/validator/src/test/java/tollgate/validator/leap/LeapFetchTest.java), [`LeapsTest.silentServersDoNotKeepANeededValidatorFromRunning`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) |
| [A split of a negative amount passed for one that fits](negative-split-fits.md) | `negative-split-fits` | [`ShortfallsTest.aShortfallNeverPassesForAPayment`](../../calculus/prover/src/test/java/tollgate/prover/ShortfallsTest.java) |
| [Accounts could come to own only each other, and were locked](owners-close-a-circle.md) | none | [`OwnerCirclesTest`](../../ledger/state/src/test/java/tollgate/state/OwnerCirclesTest.java) |
| [A timer's `else return` told its caller nothing](timer-else-still-lost.md) | `timer-else-still-lost` | [`TimerElseTest.norMayItReturnEarlyToACallerThatGoesOn`](../../ledger/state/src/test/java/tollgate/state/TimerElseTest.java) |
| [A timer got neither its turn nor its `else`](late-timer-loses-its-else.md) | `late-timer-that-can-end-skips-its-else`, `timer-loses-its-else` | [`TimerElseTest`](../../ledger/state/src/test/java/tollgate/state/TimerElseTest.java) |
| [An upgrade that was built during an earlier one's notice resets live cells](late-upgrade-resets-cells.md) | `contracts/late-upgrade-resets-cells` | [`ServiceUpgradeTest.codeThatWasBuiltBeforeTheLastUpgradeResetsNoCell`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java) |
| [`upgrade --withdraw` exits with 0 though the new code already runs](late-withdrawal-says-nothing.md) | none | [`DeceptionTest.aWithdrawalThatTakesNothingBackFails`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [An archive that was removed two changes after its own epoch serves nothing](later-leaver-serves-nothing.md) | `ops5/archive-away-two-changes-serves-nothing` | [`ChangingCommitteeTest.oneThatWasRemovedTwoChangesLaterServesItsHeightsAndDeniesNoReceipt`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java) |
| [A leader that fills its own cuts can censor a validator for its whole term](leader-censors-for-its-term.md) | K39 | [`ObjectionsTest.soDoesOneThatFillsItsOwnCuts`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java), and the two that follow it |
| [A lying leader could leave out a few lanes, or leave one region behind, for its whole term](leader-leaves-out-a-lane.md) | N31 | [`BoundsUnderFaultsTest.aLeaderCannotLeaveOutOneLaneForItsTerm`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BoundsUnderFaultsTest.norCanItPassOverMostOfALane`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BoundsUnderFaultsTest.norCanItLeaveARegionBehind`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`ObjectionsTest`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java) |
| [Four slips in the machine's own fixes](leads-in-rules-5.md) | none | [`RightPartyTest.norDoesOneKeepAFaultyCloseInTheSameRunFromRetiringIt`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`RightPartyTest.aPublishersProgramsThatAreNoVersionsKeepNoneOfEachOthersMessages`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`HeldUpTest.notEvenIfTheStrangerHurriesItOn`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`WholeCallsTest.aRehearsalPassesOverWhatTheCallWill`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java) |
| [An archive's successor takes a leaver's read error for a denial, and a denial for silence](leaver-misread.md) | `break-saved/leavers-read-error-is-final`, `break-saved/late-leaver-never-read` | [`ChangingCommitteeTest.aLeaverDeniesNothingThatItsDiskMayYetGiveBack`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), [`LeaverApiTest.itGivesTheHighestThatALeaverCanProveInAGap`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java) |
| [An archive gave up on a leaver whose proxy closed in the TLS handshake](leaver-that-closes-in-a-handshake.md) | none | [`LeaverApiTest.aFailedHandshakeIsToldFromAnAddressWhereNothingRuns`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java) |
| [An archive gave up on a running leaver whose certificate it did not trust](leaver-with-bad-certificate.md) | none | [`BackfillTest.aLeaverWhoseHandshakeFailsIsWaitedForUntilTheOperatorForgoesTheGap`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`LeaverApiTest.aFailedHandshakeIsToldFromAnAddressWhereNothingRuns`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java) |
| [After a reboot, `host start` leaves out an archive that its successor still needs](left-archive-stays-down.md) | `break-saved/host-skips-moved-leaver` | [`FoundingCommandsTest.aHostStartsAnArchiveThatHasLeft`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java) |
| [Look-ups whose clients hung up ran a validator out of heap](left-requests-fill-the-heap.md) | `api/left-requests-fill-the-heap` | [`HttpServerTest.aRequestThatHasEndedKeepsNothingOfItsHead`](../../network/api/src/test/java/tollgate/api/http/HttpServerTest.java) |
| [One liar and two slow validators make a history seem empty, or replay an old payment](liar-and-slow-link-empty-history.md) | `break-clients/liar-and-slow-link-empty-history` | [`HistoryTest.oneLiarAndTwoSlowValidatorsDoNotEndAHistory`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), and in [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [With only followers, a liar freezes the feed if the honest one is slow](liar-beside-a-slow-follower-freezes-the-feed.md) | none | [`inquiries.txt`](../../vectors/inquiries.txt), which both clients run |
| [A liar could choose the height of an agreed page of state](liar-chooses-height-of-state.md) | none | [`OneValidatorsWordTest.aLiarDoesNotRaiseTheHeightOfAPageOfState`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "nor is a contract's state" |
| [A liar could hold one batch of old receipts for two minutes](liar-drips-a-batch.md) | none | [`BackfillTest.aLiarThatDripsAnEndlessBatchGivesWayToTheOthers`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.aLargeRecordStillComesFromASlowSoleHolderThatHasGivenWay`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.soDoesOneThatIsAskedLastBecauseTheOthersWereSilent`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [One liar hid all that only the archive keeps](liar-ends-archive-history.md) | `users/liar-ends-archive-history` | [`PageTallyTest`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`HistoryTest.oneLiarHidesNothingThatTheOneArchiveHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.aLiarWhoPlaysTheArchiveSkipsNothingThatOthersKeep`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "one liar hides nothing that the one archive has" and the next |
| [One liar ended a history in the middle of a cut, while the archive was crowded](liar-ends-history-mid-cut.md) | `break-clients4/liar-ends-history-mid-cut` | [`HistoryTest.norByEndingInTheMiddleOfACut`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One liar froze a TypeScript process, with a long page or with fast streams](liar-freezes-typescript.md) | `apps/long-page-freezes-typescript`, `apps/bell-flood-starves-backend` | [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One liar removed the notice that `events --after 0` had passed over pruned heights](liar-hides-pruned-notice.md) | `exchange5/liar-hides-pruned-notice` | [`HistoryTest.thePageOfAllThatIsKeptSaysWhereItBeganWhateverValidatorsClaim`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java) |
| [One liar made a follower of a quiet purse miss a payment](liar-holds-quiet-stream-until-pruned.md) | `users/liar-holds-quiet-stream-until-pruned` | [`HistoryTest.oneLiarDoesNotKeepAQuietFollowerInThePast`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.aLiarWhoPlaysTheArchiveSkipsNothingThatOthersKeep`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar who plays the archive" |
| [One liar writes fields of `name --json`, and makes `balance` count tokens twice](liar-in-name-and-balance.md) | `clients6/liar-in-name-and-balance` | [`UserCommandsTest.noFieldOfANameIsOneValidatorsToWrite`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`ReadTest.aLiarDoesNotPairWhatIsHeldWithAnOlderBalance`](../../clients/java/src/test/java/tollgate/client/ReadTest.java) |
| [One validator fills a TypeScript backend's memory, by never ending its answers](liar-keeps-batches-open.md) | `clients/liar-keeps-batches-open` | [`bounds.test.ts`](../../clients/typescript/test/bounds.test.ts) |
| [One liar lowers the height of an agreed answer to 1](liar-lowers-an-agreed-height.md) | `t-core-lib/lead-height` | [`OneValidatorsWordTest.anAgreedHeightLiesBetweenHonestOnes`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`tally.test.ts`](../../clients/typescript/test/tally.test.ts) |
| [One liar set the height of a page of state below the least that was asked for](liar-lowers-state-height.md) | `apps/liar-sets-state-height` | [`OneValidatorsWordTest.norLowerItPastTheLeastThatWasAskedFor`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [Sums over pages were wrong under writes, and `?height=` was ignored](pages-of-different-heights.md) | none | [`PagesTest`](../../tools/cli/src/test/java/tollgate/cli/user/PagesTest.java) |
| [One liar makes all honest validators ignore one another, and receipts stop for 11 s](liar-makes-honest-ignore-each-other.md) | `consensus/liar-makes-honest-ignore-each-other` | [`HostileTest.falseSumsThatARelayPassesOnCostItNoPeer`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java) |
| [One liar could make a reader miss receipts that few validators keep](liar-passes-a-crowded-archive.md) | none | [`HistoryTest.aLiarLeadsNoReaderPastAnArchiveThatIsCrowded`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.aLiarWhoPlaysTheArchiveDoesNotHideThatReceiptsArePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`PageTallyTest`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One liar made TypeScript say that a payment would not run, and it then ran](liar-says-it-will-not-run.md) | `exchange4/liar-says-it-will-not-run` | [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "no reason lets one validator say that a payment will not run" |
| [One liar could keep a run from seeming to end](liar-shows-old-running.md) | none | [`HistoryTest.oneLiarDoesNotKeepARunFromEnding`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "one liar does not keep a run" |
| [A liar leads a reader past an archive whose page is empty](liar-skips-paused-archive.md) | `apps/lead-empty-page` | [`HistoryTest.norWhatFollowsAnArchivesEmptyPage`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`PageTallyTest`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One liar's repeated receipts held up every deposit of a TypeScript backend](liar-stops-followers-clocks.md) | `exchange4/liar-stops-followers-clocks` | [`work.test.ts`](../../clients/typescript/test/work.test.ts) |
| [One validator chooses the text with which a view aborts](liar-writes-a-views-abort.md) | `clients/liar-writes-a-views-abort` | [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts) |
| [One liar's answer froze or ended a TypeScript process](liars-answer-is-built-before-it-is-proved.md) | `exchange4/wide-receipt-freezes-typescript`, `exchange4/deep-state-kills-typescript` | [`work.test.ts`](../../clients/typescript/test/work.test.ts) |
| [Four liars make honest validators drop their ledgers, again and again](liars-make-all-drop-their-ledgers.md) | `consensus/liars-make-all-drop-their-ledgers` | [`HearsayTest.fourLiarsOfThirteenCostNoOneItsLedger`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java) |
| [A liar's `pruned` with the reason `pending` hides an archive's `gap`](liars-reason-hides-a-gap.md) | none | [`DenialsTest`](../../clients/java/src/test/java/tollgate/client/DenialsTest.java), and its like in [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One lying source kept a follower stale](liars-slow-answer-stops-a-follower.md) | `outside/liars-slow-answer-stops-a-follower` | [`HandoverQueryTest.anAnswerOfEndlessPaddingIsCutOff`](../../network/node/src/test/java/tollgate/node/HandoverQueryTest.java), [`ArchitectureTest.aNodeAsksOnlyThroughTheClientsTransport`](../../tools/architecture/src/test/java/tollgate/architecture/ArchitectureTest.java) |
| [One liar's HTTP trailers ran followers and validators out of heap](liars-trailers-exhaust-the-heap.md) | `outside/liars-trailers-exhaust-the-heap` | [`HandoverQueryTest.anAnswerOfEndlessPaddingIsCutOff`](../../network/node/src/test/java/tollgate/node/HandoverQueryTest.java), [`ArchitectureTest.aNodeAsksOnlyThroughTheClientsTransport`](../../tools/architecture/src/test/java/tollgate/architecture/ArchitectureTest.java) |
| [Two tests of a node's links could fail now and then](link-tests-race.md) | none | [`MeshTest`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java), `aLinkOutlivesAHandoverAndNoFrameCrosses` |
| [A stranger's listener still held a call that began before rationing, and a retiring program's refunds](listener-holds-call-or-refunds.md) | `break-machine/listener-at-the-threshold-holds-call`, `break-machine/listener-holds-refunds` | [`HeldUpTest.notEvenIfThatCodeIsWhatStartsTheRationing`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.norDoesItHoldWhatTheCallSendsHome`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) |
| [Followers of `/v1/live` take the API's whole thread](live-streams.md) | `guards/live-streams-saturate-api` | [`HeavyRequestsTest.followersOfCutsShareEachEvent`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [`load --history` and `bench merge --plot` overwrite a key file](load-and-bench-overwrite-a-key.md) | `commands/load-and-bench-overwrite-a-key` | [`DeceptionTest.noRecordOrPlotReplacesAKey`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`load` fails if no validator answers in its first three seconds](load-gives-up-at-start.md) | none; seen once in CI | [`OpeningsTest`](../../tools/load/src/test/java/tollgate/load/drive/OpeningsTest.java) |
| [When the state shrinks, its log keeps the old size](log-stays-after-state-shrinks.md) | `storage/log-stays-after-state-shrinks` | [`JournalTest.theLogShrinksWithTheState`](../../ledger/state/src/test/java/tollgate/state/store/JournalTest.java) |
| [A lone archive that was away for two minutes lost deployments](lone-archive-loses-cuts.md) | K10 | [`LastCopyTest.soDoesOneThatNoValidatorLists`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java), [`LastCopyTest.soDoesOneWhoseFolderWasCopiedToAnotherThatKeptUp`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java), [`CutHoldTest`](../../network/validator/src/test/java/tollgate/validator/feed/CutHoldTest.java) |
| [Two validators that are behind never fetch the one current snapshot, so a whole quorum stays stalled](lone-snapshot-never-fetched.md) | `storage/lone-snapshot-never-fetched` | [`HearsayTest.onePeersSnapshotIsFetchedIfNoOneServesTheCuts`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java) |
| [One long head ends every stream of a shared connection](long-head-ends-shared-streams.md) | K30, `api/K30-long-head-ends-shared-streams` | [`MultiplexerTest.aHeadOfSeveralFramesEndsNoOtherStream`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java), [`ProxiesTest`](../../network/api/src/test/java/tollgate/api/ProxiesTest.java) |
| [A stranger's long keys block everyone's short ones](long-keys-block-short-ones.md) | `contracts/long-keys-block-confirmations` | [`RightPartyTest.norDoReceivesThatAskForWhatHasNoKey`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [On a slow link, TypeScript never finished a long page](long-page-on-a-slow-link.md) | none | [`work.test.ts`](../../clients/typescript/test/work.test.ts), "a page whose cursors take long to check on a slow link is cut short, and not lost" |
| [In a long pool, interest is paid from another saver's tokens](long-pool-pays-from-savers.md) | `money/long-pool-pays-interest-from-savers` | [`PoolTest.interestComesOnlyFromWhatALongPoolOwesToNoOne`](../../calculus/machine/src/test/java/tollgate/machine/PoolTest.java) |
| [Long results crowded out calls](long-results-crowd-out-calls.md) | `long-results-crowd-out-calls` | [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java) |
| [In a network of one validator, long runs fill a small disk and halt it](long-runs-fill-a-small-disk.md) | none | [`SmallDiskTest.aLoneValidatorsLongRunsWaitForRoom`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [Long searches let several calls find one entry missing](long-searches-pay-twice.md) | `break-machine3/old-searches-cut-in`, `break-machine3/upgrade-search-pays-twice` | [`LongSearchTest.aBurstOfLongSearchesAddsAMissingEntryOnce`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java), [`LongSearchTest.aSearchThatOutlastsItsProgramFindsNothingMissing`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java) |
| [One payment of many pieces stops a join for good](long-stack-voids-a-join.md) | `plain/long-stack-voids-a-join` | [`HeavyTermsTest.aStackOfManyPiecesStopsNoJoin`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |
| [A call that pins an ended deployment with a long window waits 30 s, and gets the wrong refusal](long-window-pin-never-ends.md) | `ledger/long-window-pin-never-ends` | [`LongWindowTest.aCallThatPinsOneWhichHasEndedIsRefusedAtOnce`](../../ledger/state/src/test/java/tollgate/state/LongWindowTest.java) |
| [Looking up a service's id reads every cut in which its timers fired](look-up-reads-every-follow-up.md) | `api/look-up-reads-every-follow-up` | [`ShelfTest.aLookUpReadsNoFollowUpsThatItDoesNotShow`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [One height's lost receipts stop `replay` and other archives for ever, though every cut is there](lost-receipt-blocks-all-later-cuts.md) | `followers/lost-receipt-blocks-all-later-cuts` | [`LastCopyTest.theCutsAboveManyLostReceiptsAreStillFetched`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [Calls wait for lost state untold, if a contract passed it on from an inner body](lost-state-goes-unnoticed.md) | none | [`CollectorTest.soTheyAreIfItWasPassedOnFromAnInnerBody`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java), [`CollectorTest.butOnlyOnceAnAnswerThatItWaitedForHasLostIt`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java) |
| [One failed status request makes a follower from `0.0` skip what a live validator keeps](lost-status-skips-archive.md) | `break-clients6/lost-status-skips-archive` | [`HistoryTest.oneThatFailsToSayWhereItsHistoryBeginsIsAskedAgain`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), and its like in [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [Liars in several regions could make one relay ignore another for 10 s](made-up-ballots-cost-a-relay-its-peers.md) | none | [`HostileTest.norDoFalseVotesThatItSharesWithOtherRelays`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java) |
| [The manual contradicted itself](manual-contradicts-itself.md) | X2, X3, X4, X5, X6, X7, X8, X9, X10, X11, X12, X14, X15, X17, X18 | none: it is prose |
| [After a stall, most expired payments of a client with only followers end as `unknown`](many-expiries-end-unknown.md) | `t-core-lib/lead-expiry` | [`FollowersTest.manyThatExpireTogetherReadEachCutOnce`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java), [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts) |
| [Held tokens were looked up in quadratic time](many-homes-take-quadratic-time.md) | `kernel/many-homes-take-quadratic-time` | [`HoldsTest`](../../calculus/service-runtime/src/test/java/tollgate/runtime/HoldsTest.java) |
| [A change that brings in many joiners stalls while a member is down, unless they were given `--format`](many-joiners-wait-for-an-absent-member.md) | none | [`RestoredDisksTest.norDoThreeThatFormattedThemselves`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java). [`ChallengeTest`](../../network/validator/src/test/java/tollgate/validator/epoch/ChallengeTest.java) and [`RestoredDisksTest.restoredJoinersWaitThoughAMemberOfTheEndedEpochIsStillInOffice`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) keep the fork shut |
| [A join of lists of many deployments' names runs a validator out of heap](many-owners-fill-heap.md) | none | [`HeavyTermsTest.noActivationTakesOrPublishesTheNamesOfMoreOwnersThanTwoTermsHold`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |
| [A flood that marks itself as retries goes before honest newcomers](marked-retries-shut-newcomers-out.md) | `api/K37-marked-retries-shut-newcomers-out`, K37 | [`StrangersTest.itsSendersWordThatItIsARetryEarnsItNothing`](../../network/validator/src/test/java/tollgate/validator/door/StrangersTest.java), [`SubmitTest.aNewcomerSoonGoesBackToADoorThatWasBusyAndNotAlwaysToALiar`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`failover.test.ts`](../../clients/typescript/test/failover.test.ts) |
| [Two members that flooded a validator could keep its loop busy](members-fill-the-loop.md) | none | [`ThrottleTest.liarsTogetherLeaveTheLoopItsRestAndHonestMembersAllTheirs`](../../network/node/src/test/java/tollgate/node/link/ThrottleTest.java), [`PeersTest.allPeersTogetherGetNoMoreThanTheUploadRate`](../../network/validator/src/test/java/tollgate/validator/peers/PeersTest.java) |
| [After a fork was mended, a trace from the dropped branch kept a validator from voting](mended-fork-leaves-a-mute-validator.md) | none | [`RestoredDisksTest.aTraceOfALaterEpochLastsOnlyUntilItsKeyHasVotedInThisOne`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`RestoredDisksTest.norDoesItKeepALostDiskOutOfARecovery`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [The receipt of a service's message passed for the tail of a longer run](message-taken-for-a-tail.md) | none | [`MixedTrafficTest`](../../ledger/state/src/test/java/tollgate/state/MixedTrafficTest.java) |
| [A timer's message counted against a purse that had not chosen it](messages-count-against-a-stranger.md) | `kernel/stranger-blocks-a-purse`, `plain/buyer-voids-a-timers-send` | [`CutSharesTest.aTimersMessageDoesNotCountAgainstTheHomeOfItsFuel`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java), [`CutSharesTest.aBuyerWhoIsBehindVoidsNoSend`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) |
| [Timers that mint over 2^63 in one cut are said to have burnt](mints-wrap-to-a-burn.md) | `kernel/receipt-calls-a-mint-a-burn` | [`BooksAddUpTest.timersThatOnlyMintBurnNothing`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java) |
| [A line that starts with a minus is subtracted from the one before](minus-joins-the-line-before.md) | `contracts/minus-joins-the-line-before` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a minus that starts a line" |
| [A number that did not fit undid a timer or a service's end](misfit-undoes-a-timer.md) | none | [`RangeTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/RangeTest.java), and stories in the compiler's `sources.txt` |
| [A validator that misses a handover hangs unless it can reach its peers' APIs](missed-handover-needs-api.md) | N54 | [`MissedHandoverTest`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java) |
| [`tools/handover-mixed` resumed any validator that waited](mixed-handover-resumed-anyone.md) | K59 | [`tools/handover-mixed`](../../tools/handover-mixed) |
| [The state files of two runs, laid together, may be read as one state](mixed-state-logs.md) | none | [`DiskTest.aFrameFromTheSamePlaceInAnotherRunsLogIsNoticed`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java) |
| [After any handover, edited addresses in the network file are ignored in silence](move-ignored-after-handover.md) | `operator/move-ignored-after-handover` | [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [Rotating the key of an archive that has moved loses all old history](moved-archive-strands-history.md) | `operator/moved-archive-strands-history` | [`MovedValidatorsTest.aLeaverIsStillFoundWhereAnEditHadMovedIt`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java) |
| [A validator that missed the change which moved it cannot start](moved-away-cannot-start.md) | `operator/moved-away-cannot-start` | [`MovedValidatorsTest.oneThatMissedTheChangeWhichMovedItListensAtItsNewAddresses`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java) |
| [A liar with two addresses made readers skip a ready archive](moved-liar-cancels-its-lack.md) | `exchange5/moved-liar-cancels-its-lack` | [`HistoryTest.aLiarWhoGivesAPageAtOneAddressDoesNotCallItPrunedAtAnother`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A liar with two addresses was both the archive and those who had pruned](moved-liar-counts-twice.md) | `users/moved-liar-counts-twice` | [`HistoryTest.aLiarWithTwoAddressesIsNotBothTheArchiveAndOneOfThoseWhoHavePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar with two addresses" |
| [A survivor whose folder was moved after `recover` stalled the recovery, and `resume` refused](moved-survivor-stalls-a-recovery.md) | none | [`RestoredDisksTest.unlessTheirOperatorsResumeThem`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [A change of committee undoes a move, or an old move undoes a change](moves-against-changes.md) | `ops/handover-undoes-move`, `ops/move-back-ignored` | [`RunbooksTest.aFirstChangeThatWouldUndoALaterMoveIsRefused`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`MovedValidatorsTest.anEditEndsWithTheFirstChangeThatListsItsValidatorOtherwise`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java) |
| [`name` prints two different names alike, so a verified source pays another than it reads](name-hides-a-zero-width-character.md) | `commands/name-hides-a-zero-width-character` | [`DeceptionTest.aSourceShowsWhatHasNoWidth`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`name` shows live code inside a `//` comment, and calls the source verified](name-shows-live-code-as-a-comment.md) | `commands/name-shows-live-code-as-a-comment` | [`DeceptionTest.aCarriageReturnHidesNoCodeInAComment`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`name` verifies a source whose imports are bound to other labels than it states](name-verifies-swapped-imports.md) | `commands/name-verifies-swapped-imports` | [`DeceptionTest.aSourceWhoseImportsAreBoundElsewhereIsNotVerified`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A follower gave the passwords in its network file to anyone](network-route-shows-password.md) | `operator/network-route-shows-password` | [`StrangersTest.theNetworkIsDescribedWithoutItsPasswords`](../../network/api/src/test/java/tollgate/api/StrangersTest.java) |
| [`format` says that a new key has voted](new-key-has-voted.md) | `ops6/new-key-has-voted` | [`FoundingCommandsTest.aNewKeyIsFormattedAtThePathOfOneThatHasLeft`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`VoteMarkTest.onlyAWholeMarkOfAnEpochWithoutTheKeyIsAnothers`](../../network/node/src/test/java/tollgate/node/config/VoteMarkTest.java) |
| [One liar put a hole in the newest page of a history](newest-page-has-a-hole.md) | `users/newest-page-has-a-hole` | [`HistoryTest.aLiarWhoIsAheadPutsNoHoleInTheNewestPage`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar who is ahead" |
| [A fault in a body that ends in `Nil` can retire the program](nil-retires-a-program.md) | the lead on `Proc.NIL` | [`CollectorTest.aFaultInABodyThatEndsInNilRetiresNothing`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java) |
| [After a handover, clients with proxy passwords never learn that a payment has expired](no-expiry-behind-proxies-after-handover.md) | `clients/no-expiry-behind-proxies-after-handover` | [`HandoverTest`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts) |
| [The advised look-up denied a payment that had run or would run](no-receipt-advice.md) | `clients/no-receipt-advice`, `clients/receipt-denied-by-cut-off`, `commands/wait-exits-0-running` | [`UserCommandsTest.aPaymentWithNoReceiptIsNotDeniedAndCanBeSettled`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.aLongRunIsNotPassedOffAsOverOrAsItsLastCut`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`HistoryTest.staleValidatorsDoNotDenyAReceipt`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`OneValidatorsWordTest.aLedgerWhoseTimeLagsIsWaitedFor`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java) |
| [On a nearly full disk, a gap of one height is never mended](no-spare-never-ready.md) | `break-core/no-spare-never-ready` | [`SmallDiskTest.aSmallGapIsMendedWithNoSpaceToSpare`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [With a noexec temporary folder, `transfer` pays and then says that there is no receipt yet](noexec-tmp-pays-but-says-no-receipt.md) | `outside/noexec-tmp-pays-but-says-no-receipt` | [`DeceptionTest.nothingIsSentIfNoReceiptCouldBeVerified`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A disk that was known to be a copy still counted as a witness](noticed-copy-bears-out-images.md) | none | [`RestoredDisksTest.norOnceItIsKnownToBeACopy`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [A follower from now was given old payments](now-replays-old-payments.md) | `users/now-replays-old-payments` | [`HistoryTest.nowIsNotWhereALiarsOldReceiptsEnd`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java) |
| [In a backlog of long calls, an entry seemed missing while a call that had it waited for other state](old-calls-cut-in.md) | none | [`LongSearchTest.soItDoesIfACallWaitsForOtherStateWhileItHasTheEntry`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java), [`PassedCallsTest`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) |
| [A long run acts at the time when it began, on what it learnt later](old-now.md) | `programs/sealed-auction-late-bid`, `programs/known-N58-countdown-runs-out`, N58 | [`RightPartyTest.aRunThatIsCarriedIsToldThePresent`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [A service with an asset named `token` could not be upgraded](old-service-cannot-be-upgraded.md) | `old-service-cannot-be-upgraded` | [`ServiceUpgradeTest.anUpgradeMayNameAnAssetTokenIfThatNameMeansNothingElse`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java) |
| [A run that began to wait for room under rules 4 passed long calls after the switch](old-waiters-pass-calls.md) | none | [`WholeCallsTest.aRunThatHasWaitedForRoomPassesNoCallThoughItBeganUnderRules4`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java) |
| [One bad bit makes an archive delete the rest of its newest file of cuts](one-bad-bit-deletes-later-cuts.md) | `followers/one-bad-bit-deletes-later-cuts` | [`LastCopyTest.aLostLengthCostsOnlyItsOwnCuts`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [One bad bit costs an archive that fetched its history up to 32 heights](one-bit-costs-a-rebuilt-archive-32-heights.md) | none | [`ShelfTest.aLoneLostHeightTakesNoneBelowWithItsCertificate`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [One bad bit makes an archive delete 16 MiB of whole receipts](one-bit-deletes-a-volume.md) | `operator/one-bit-deletes-archived-receipts` | [`ShelfTest.aFlippedBitCostsAtMostItsOwnHeight`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java), [`ShelfTest.anArchiveKeepsWhatLiesBeyondDamageThatItFindsAsItOpens`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [One stranger's message stopped a library's worker for good](one-dear-message-blocks-a-worker.md) | `one-dear-message-blocks-a-worker` | [`TollsTest.aStrangersDearJobDoesNotStopALibrarysWorker`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java) |
| [One validator's `unknown` skips the trial of a deployment's tolls](one-denial-skips-toll-check.md) | `apps/lead-toll-probe` | [`TollsTest.oneValidatorsDenialDoesNotPassForATrial`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java) |
| [One validator chose the error of a read, such as "it never ran"](one-error-is-the-verdict.md) | `apps/liars-error-is-the-verdict`, `apps/liar-blocks-events-from-0`, `break-clients/liars-unknown-is-the-verdict` | [`OneValidatorsWordTest.oneValidatorDoesNotChooseTheErrorOfARead`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [With one of four down, one restart at a handover stalled the network until `resume`](one-restart-at-a-handover-needs-resume.md) | none | [`RestoredDisksTest.oneRestartAtAHandoverWithAMemberDownNeedsNoOperator`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [With one of four down, one restart as another is replaced stalls the network until `resume`](one-restart-at-a-replacement-needs-resume.md) | none | [`RestoredDisksTest.norDoesOneAtAReplacement`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [Disks restored from before a committee grew went on in their ended epoch](one-restored-founder-forks.md) | none | [`RestoredDisksTest.aSoleFoundersBackupDoesNotGoOnInItsEndedEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`RestoredDisksTest.aQuorumOfCopiesNeedsItsOperatorsWordThoughAllHaveAnswered`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`ResumeTest.anImageIsKnownToBeOldWhereverOnItsMachineItIsStarted`](../../tools/cli/src/test/java/tollgate/cli/network/ResumeTest.java), [`VoteMarkTest`](../../network/node/src/test/java/tollgate/node/config/VoteMarkTest.java) |
| [One long run shuts out all payments on small disks, though its receipts fit](one-run-halts-small-disks.md) | `break-core/one-run-halts-small-disks` | [`SmallDiskTest.oneRunThatTakesHalfOfTheRoomHoldsUpNoPayment`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [With `--validator`, a contract cannot be called once its first receipt is pruned](one-validator-old-name.md) | `break-clients/one-validator-old-name` | [`OldNameTest`](../../tools/cli/src/test/java/tollgate/cli/user/OldNameTest.java) |
| [One validator, or many reads, could freeze a client or fill its heap](one-validator-stops-a-client.md) | `clients/admitted-flood`, `clients/java-large-frame-exhausts-heap`, `clients/java-dns-freezes-client`, `clients/java-reads-starve-payments`, `clients/java-close-hangs`, N52 | [`EndpointTest`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java), [`OneValidatorsWordTest.aFloodOfAnswersIsAFalseAnswer`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`SubmitTest.readsThatWaitLeaveRoomForPayments`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`SubmitTest.whatIsAskedOfAClosingClientEndsToo`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`PeerTest`](../../clients/java/src/test/java/tollgate/client/PeerTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [Through followers alone, `submit` never ends with `expired`](only-followers-never-say-expired.md) | `commands/K26-only-followers-never-say-expired`, K26 | [`FollowersTest`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java), [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts) |
| [A stranger could lock an `--only-program` purse for 2 tokens](only-program-locked.md) | `commands/only-program-locked` | [`SignedAsShownTest.aPurseIsNotBoundToAProgramThatAStrangerCanStop`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java) |
| [A stranger who waited on an open name faulted every body that used it](open-name-squatter.md) | `contracts/open-name-squatter-voids-close` | [`RightPartyTest.aSquatterOnAnOpenNameFaultsNoBodyThatUsesItLater`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [Empty programs that declare a few open names hold up everyone who declares one](open-names-queue-stalls.md) | `break-heap/open-names-queue-stalls` | [`MergeLoadsTest`](../../ledger/state/src/test/java/tollgate/state/MergeLoadsTest.java) |
| [Anyone can raise an open name's toll, and keep it](open-names-toll-can-be-raised.md) | K29 | [`OffersTest.anOpenNameAddsNothingUnasked`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java) |
| [A fifth of the open runs that are allowed fill the heap](open-runs-fill-heap.md) | `ledger/open-runs-fill-heap` | [`OpenRunsTest`](../../calculus/machine/src/test/java/tollgate/machine/state/OpenRunsTest.java), for the deposits. The receipts have only the find's script |
| [The OpenAPI document rejects every short receipt](openapi-forbids-short-receipts.md) | `api/openapi-forbids-short-receipts` | [`ApiTest.aShortReceiptIsDescribed`](../../network/api/src/test/java/tollgate/api/ApiTest.java) |
| [The compiler refused sound sources that pay under an `if`](optional-payments-refused.md) | none | [`MovesTest.aPaymentIsOptionalIfItIsOfNothingOrNoAmountDecides`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [The clients failed in ordinary set-ups](ordinary-set-ups.md) | `url-password-not-sent`, `replace-drops-owner`, `node-timer-overflow`, `underscore-host`, `first-address-only`, `expired-certificate-unsaid`, `start-cache-machine-code`, `proxy-holds-events`, `proxy-breaks-names` | [`EndpointTest.java`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java), [`TextFileTest.java`](../../network/schema/src/test/java/tollgate/schema/TextFileTest.java), [`AddressComplaintsTest.java`](../../network/node/src/test/java/tollgate/node/config/AddressComplaintsTest.java), [`ApiExceptionTest.java`](../../clients/java/src/test/java/tollgate/client/ApiExceptionTest.java), [`peer.test.ts`](../../clients/typescript/test/peer.test.ts), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts), [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [A stranger's loop with its own row in hand kept another's deadline open](other-row-holds-deadline.md) | `break-machine4/other-row-holds-deadline` | [`PassedCallsTest.norIfItHasAnotherRowOfThatNameInHand`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) |
| [The followers of devnet and host were strangers to their own validators](own-followers-are-strangers.md) | none | [`FollowCommandTest`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java) |
| [A contract shows a purse its own money as a payment](own-money-as-a-payment.md) | `commands/K11-own-money-shows-as-a-payment`, K11 | [`ItemsTest.norByWayOfOtherHomes`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java) |
| [Beside a payment between others, a contract still showed a purse its own money as a payment](own-money-is-a-payment-by-a-decoy.md) | `own-money-is-a-payment-by-a-decoy` | [`ItemsTest.aPaymentBetweenOthersMakesNoPaymentOfOwnMoney`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`RandomPaymentsTest`](../../ledger/state/src/test/java/tollgate/state/RandomPaymentsTest.java) |
| [A stranger passes `caller() == deployer()` through a send on the program's own name](own-name-speaks-for-deployer.md) | `programs/own-published-name-speaks-for-deployer` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.anUpgradeDoesNotCallItsOwnProgramAsTheDeployerForAStranger`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [A change that was proposed from a file with its own routes halted every validator](own-route-halts-all.md) | `ops4/own-route-halts-all`, `ops4/recover-says-propose-again` | [`RunbooksTest.aChangeIsNotProposedWithTheProposersOwnRouteToAValidator`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aFirstChangeThatWouldUndoALaterMoveIsRefused`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [One validator freezes either client again and again, with a padded `busy`](padded-error-freezes-client.md) | `clients/padded-error-freezes-client` | [`bounds.test.ts`](../../clients/typescript/test/bounds.test.ts), [`OneValidatorsWordTest`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java) |
| [A parameter named `token` mixes two assets](parameter-named-token-mixes-assets.md) | `contracts/parameter-named-token-mixes-assets` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "no other asset is called token" |
| [A look-up leaves out follow-ups in silence, or calls a part of a run whole](partial-look-ups.md) | `storage/filling-hides-follow-ups`, `clients/verify-part-of-run` (the API) | [`WholeHistoryTest.aLookUpSaysWhenFollowUpsMayBeMissing`](../../tools/sim/src/test/java/tollgate/sim/stories/WholeHistoryTest.java), [`HeavyRequestsTest.aRunThatGoesOnIsNotShownAsWhole`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [The queue of delayed deployments could outgrow its limit](passed-over-waiters-free-their-room.md) | `passed-over-waiters-free-their-room` | [`LongWaitsTest.java`](../../ledger/state/src/test/java/tollgate/state/LongWaitsTest.java) |
| [A read error that passes makes an archive drop whole files of receipts](passing-read-error-loses-history.md) | `break-core/passing-read-error-loses-history` | [`DamagedHistoryTest.readErrorsThatPassLoseNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java) |
| [A timer for the past fired some cuts late beside a long run](past-timers-fire-late.md) | K41 | [`DeadlineTest.aTimerForThePastFiresInTheNextCutBesideALongRun`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) |
| [A repeating timer that starts in the past holds off its service's due timers](past-timers-hold-off-due-ones.md) | `past-timers-hold-off-due-payments` | [`CutSharesTest.aTimerThatRepeatsInThePastHoldsOffNoDuePayment`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) |
| [A pause across its end stopped a lease that had a period left to renew in](pause-across-the-end-drops-due-periods.md) | `pause-across-the-end-drops-due-periods` | [`ServiceEndTest.aPauseAcrossTheEndDropsNoPeriod`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [A pause across a service's latest end drops a repeating timer's last periods](pause-across-the-latest-end-drops-periods.md) | `pause-across-the-end-drops-due-periods` | [`ServiceEndTest.norDoesOneAcrossTheLatestEnd`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [After a pause inside a read, a node says `ready` but answers no read](pause-in-a-read-stops-reads.md) | `api/pause-in-a-read-stops-reads` | [`PaceTest.aPauseInsideAnErrandIsNotChargedAsWork`](../../network/validator/src/test/java/tollgate/validator/pace/PaceTest.java) |
| [An archive that was paused skipped cuts that another archive had](paused-archive-skips-cuts.md) | `tester/paused-archive-skips-cuts` | [`FollowersTest.anArchiveThatWasCutOffLooksForItsCutsBeforeItSkipsThem`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java) |
| [The status shows a paused validator as up](paused-peer-shown-as-up.md) | N53 | [`MeshTest.aPausedPeerIsFoundSilentThoughItsLinkStays`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java) |
| [A paused validator was not counted as out](paused-validator-not-counted.md) | `promises/paused-not-out` | [`WhoIsOutTest.atWhateverMomentItIsPaused`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java) |
| [While one validator was paused, each page from the archive took 10 to 20 s](paused-validator-slows-archive.md) | `apps/paused-validator-throttles-archive` | [`HistoryTest.theArchivesPagesDoNotWaitForAValidatorThatHasAlreadyFailed`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A purse file's `payTo` could name another address](pay-to-is-unchecked.md) | none | [`OfflineCommandsTest.aPurseIsTheSameInAnyOrderOfOwnersAndNoticesAnEdit`](../../tools/cli/src/test/java/tollgate/cli/user/OfflineCommandsTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts) |
| [A payment to a service that never ends stayed there for good](payment-stuck-at-a-service.md) | none | [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) |
| [A receipt showed a payment that never reached its payee](payment-that-never-arrived.md) | none | [`ItemsTest`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`ReceiptTextTest`](../../tools/cli/src/test/java/tollgate/cli/ReceiptTextTest.java) |
| [A stranger at the peer port, or one member, can take a validator's whole loop](peers-burn-the-loop.md) | N46, N47 | [`MeshTest.aMemberGetsNoMoreThanItsShareOfTheLoop`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java), [`ThrottleTest`](../../network/node/src/test/java/tollgate/node/link/ThrottleTest.java) |
| [A deployment that has run is `pending` for days once its receipt is pruned](pending-after-pruning.md) | `storage/pruned-long-window-pending` | [`AdmittedTest.aJudgedIdThatHasOutlivedItsReceiptIsNotCalledPending`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java) |
| [A change that was pending at a disaster wins over the recovery, which then shows nowhere](pending-change-hides-recovery.md) | `upkeep/pending-change-hides-recovery` | [`HandoverCrashTest.aChangeThatWasOnlyProposedAtTheDisasterGivesWayToTheRecovery`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java), [`HandoverCrashTest.afterAChangeThatWasFinalAtTheDisasterTheNextEpochIsRecovered`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [A piece of a pool went home in ways that the prover did not list](pieces-go-home-unseen.md) | `break-prover/piece-dropped-in-else`, `break-prover/piece-goes-home-unseen`, `money/piece-sent-away-refunds-others`, `money/last-stage-drops-the-rest`, `break-prover3/pool-and-reserve-cannot-upgrade` | [`SaversTest.aPoolWithNoBooksIsPaidOutWholeOrStaysHeld`](../../calculus/machine/src/test/java/tollgate/machine/SaversTest.java), [`MeaningTest.theFirstVersionSettlesWhetherKeptStateIsAPool`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [A stranger with 900 HTTP connections halted a validator](pipelined-requests-pin-all-buffers.md) | `outside/pipelined-requests-pin-all-buffers` | [`StrangersTest.aPipelinedRequestPinsOnlyItsOwnBuffer`](../../network/api/src/test/java/tollgate/api/StrangersTest.java) |
| [`sign --key` lets a file draw on a sponsor, if another pays its fuel](plain-sign-draws-on-a-sponsor.md) | `commands/K28-plain-sign-draws-on-a-sponsor`, K28 | [`SponsoringTest.norIsItDrawnOnInAnotherRole`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts) |
| [A pool whose home is `let me = self()` goes to the publisher](pool-homed-by-a-local.md) | `contracts/pool-homed-by-a-local-goes-to-publisher` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "self() is a home by any way" |
| [A pool pays one saver in another's tokens, and then refunds him too](pool-refunds-wrong-saver.md) | `programs/pool-refunds-wrong-saver`, `programs/known-N7-pool-passed-whole`, N7 | [the story `pool-interest.txt`](../../calculus/machine/src/test/resources/scenarios/pool-interest.txt), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.aPoolGoesWholeOnlyToAProgramThatCannotSplitIt`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.anUpgradeDoesNotLeaveAPieceOfAKeptPoolToGoHome`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [Past column 4,095, a direct debit takes from another party's purse](positions-as-identities.md) | `programs/long-line-draws-wrong-purse` | [`MeaningTest.aSourceOnOneLongLineIsTheSameProgram`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [The commands did not show the code of an upgrade until it was too late](posted-code-unreadable.md) | none | [`TermsTest.postedCodeCanBeReadByItsSignersAndDuringItsNotice`](../../tools/cli/src/test/java/tollgate/cli/user/TermsTest.java) |
| [Any program could choose a payment's counterparty](program-chooses-the-counterparty.md) | K13 | [`ItemsTest.aPaymentNamesThePurseThatItWasDrawnFrom`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`RandomPaymentsTest`](../../ledger/state/src/test/java/tollgate/state/RandomPaymentsTest.java) |
| [A proved plain timer divides by zero with a stack in hand](proved-timer-divides-by-zero.md) | none | [`LocksTest.aTimerThatHoldsAStackIsCheckedThoughNoOneCanCallIt`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [A payment ran after its client had said that it would not](pruned-by-wrong-clock.md) | `users/pruned-by-wrong-clock` | [`SubmitTest.norThatItWillNotRunNow`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a clock that is ahead" |
| [A look-up by id leaves out pruned follow-ups without `moreFollowUps`](pruned-follow-ups-not-marked.md) | `record/pruned-follow-ups-not-marked` | [`ShelfTest`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [The publisher of a shared treasury could take what was donated to it](publisher-takes-stray-assets.md) | none | [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java), [`BooksTest`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java) |
| [A purse is charged for opening itself, and never gets that back](purse-keeps-its-own-deposit.md) | `plain/purse-keeps-its-own-deposit` | [`BooksAddUpTest.aPurseWhoseTokensAreAllHeldIsNotChargedForOpeningItself`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java) |
| [A power cut after two quick changes of committee stopped the network for good](quick-changes-lose-the-state.md) | none | [`QuickChangesTest.aPowerCutEverywhereAsTheSecondChangeIsCertifiedLosesNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/QuickChangesTest.java) |
| [Calls that waited for funds were rationed as if they lacked an import](rationed-waiters-for-funds.md) | `rationed-waiters-for-funds` | [`LongWaitsTest.java`](../../ledger/state/src/test/java/tollgate/state/LongWaitsTest.java) |
| [A client's read that throws, or that meets a damaged page, ends the validator](read-ends-process.md) | A | [`FailingReadsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/FailingReadsTest.java) |
| [Asking where a purse's tokens are brought a shelved run back, and made the validator drift](read-unshelves-run.md) | none | [`HoldingsTest`](../../calculus/machine/src/test/java/tollgate/machine/HoldingsTest.java) |
| [A caller who only reads is left holding the deposit for another's state](reader-pays-for-state.md) | `ledger/reader-pays-for-state` | [`DepositTest.aReaderWhoseRunSpansCutsLeavesTheStateItsDepositors`](../../ledger/state/src/test/java/tollgate/state/DepositTest.java) |
| [A reader who takes several messages and puts them back moves their deposits](reader-pays-for-wide-state.md) | `ledger/reader-pays-for-state` (its last remark), `break-machine/wide-reader-waits-for-room` | [`HeldUpTest.aReaderWhoTakesFortyMessagesAtOnceLeavesThemTheirDepositors`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.eachRowThatIsPutBackKeepsItsOwnDepositorOverManyCuts`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.aReaderOfManyRowsThatAddsNothingDoesNotWaitForRoom`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) |
| [A reader from `0.0` skips what only an archive that is down has, with no error](reader-skips-a-down-archive.md) | K14 | [`HistoryTest.allThatIsKeptDoesNotBeginAfterWhatAVotingArchiveThatIsDownHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts) |
| [A crowd of readers could hide a fork](readers-hide-a-fork.md) | none | [`ForkTest.aCrowdOfReadersHidesNoFork`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [A contract's state, a dry run and a purse's holdings were one validator's word](reads-without-proof.md) | N20 | [`OneValidatorsWordTest.aContractsStateIsNotOneValidatorsToChoose`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A validator said ready before the receipts that it had fetched were on its disk](ready-before-history-is-synced.md) | `record4/ready-before-history-is-synced` | [`BackfillTest.whatWasFetchedOutlivesAPowerCutOnceNothingIsSought`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.soDoesWhatAKilledProcessLeftUnsynced`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [`/v1/ready` says ready for 6 s of a hung disk, and a starting validator counts as in for 2 s](ready-lags-a-hung-disk.md) | K18 | [`StateOnDiskTest.oneWhoseDiskHasHungForTwoSecondsIsNotCalledReady`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java), [`WhoIsOutTest.oneThatIsStartingNeverCountsAsIn`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java) |
| [A validator says `ready` with damaged state, and after a fetch never looks](ready-with-damaged-state.md) | `storage/scrub-abandoned-after-fetch`, B, N25 | [`StateOnDiskTest.aSlowDiskIsNotCalledReadyWithDamageInItWhetherItReplaysOrFetches`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java) |
| [One validator's error could pass for `pruned` by its reason](reason-passes-for-pruned.md) | none | [`HistoryTest.noReasonMakesOneLiarsErrorSayThatTheNewsIsPruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`work.test.ts`](../../clients/typescript/test/work.test.ts) |
| [Long output filled the history for a few tokens](receipt-bytes-unmetered.md) | `receipt-bytes-unmetered` | [`ServiceAbuseTest.longOutputIsPaidForAndACutHoldsLittleOfIt`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java) |
| [Receipts can be pruned after 20 minutes](receipts-pruned-within-the-hour.md) | K5 | [`ShelfTest.noAmountOfNewerReceiptsShortensTheHour`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [`committee recover` takes a survivor whose log of cuts is damaged, and the recovery hangs](recover-accepts-damaged-cuts.md) | `break-ops6/recover-accepts-damaged-cuts` | [`RecoveryTest.aDiskWithADamagedCutDoesNotPassForWhole`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java) |
| [`committee recover` takes a wiped or restored disk for a survivor, and the recovery hangs](recover-accepts-lost-disk.md) | `upkeep/recover-accepts-wiped-survivor`, `break-saved/recover-accepts-restarted-wiped-survivor` | [`RunbooksTest.recoverTakesNeitherALostDiskNorAnOldOneForASurvivor`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [`committee recover` takes a restored backup of 0.4.0 for a survivor, and a certified receipt is lost](recover-accepts-old-backup.md) | `break-ops6/recover-accepts-backup-of-0.4.0` | [`RecoveryRefusalsTest.aBackupOfAnEarlierReleaseIsNoSurvivorEither`](../../tools/cli/src/test/java/tollgate/cli/user/RecoveryRefusalsTest.java) |
| [`committee recover` takes a restored backup for a survivor, and a certified receipt is lost](recover-accepts-restored-copy.md) | `ops5/recover-accepts-restored-copy` | [`RecoveryRefusalsTest.aCopyIsNoSurvivorUntilItsOperatorVouchesForIt`](../../tools/cli/src/test/java/tollgate/cli/user/RecoveryRefusalsTest.java) |
| [`committee recover` crashed for a validator that was numbered past the founders](recover-fails-in-grown-committee.md) | `break-saved4/recover-fails-in-grown-committee` | [`RunbooksTest.oneWhoJoinedAfterTheFoundersCanRecover`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A recovery that also removes a validator can leave the network down](recovery-that-removes-stays-down.md) | `ops5/recovery-that-removes-stays-down` | [`RecoveryRefusalsTest.aRecoveryMustLeaveAQuorumWhoeverStartsLate`](../../tools/cli/src/test/java/tollgate/cli/user/RecoveryRefusalsTest.java) |
| [A recovery during the upgrade from 0.3.0 makes no handover for three days](recovery-under-rules-3.md) | `operator/recovery-under-rules-3-leaves-no-trace` | [`SwitchingRulesTest.aRecoveryWaitsForNoAbsentValidatorToGetTheRulesThatItsHandoverNeeds`](../../tools/sim/src/test/java/tollgate/sim/stories/SwitchingRulesTest.java) |
| [A start that refuses an old network still marks its data, so the old release refuses it too](refused-upgrade-locks-the-data.md) | `operator/refused-upgrade-locks-the-data` | [`NodeCommandTest.aRefusedStartLeavesAnEarlierReleasesFolderAsItWas`](../../tools/cli/src/test/java/tollgate/cli/network/NodeCommandTest.java) |
| [Ten minutes of payments filled the heap with ids](remembered-ids-fill-the-heap.md) | `scale/remembered-ids-fill-the-heap` | [`SmallHeapTest.fourMillionIdsFitAlsoAtAStartAndAreTooManyUntilTheirWindowsClose`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java), [`SmallHeapTest.idsThatOtherLanesBringPastTheCeilingTakeNoMoreHeap`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java), [`ScratchFilesTest`](../../network/validator/src/test/java/tollgate/validator/snapshot/ScratchFilesTest.java) |
| [In 1 GiB, a start at full size after a heavy load nearly fills the heap](replay-fills-a-small-heap.md) | none | [`JournalTest.whatALargeCacheLeftIsReplayedInASmallOne`](../../ledger/state/src/test/java/tollgate/state/store/JournalTest.java) |
| [`replay` exits 0 after checking next to nothing, if its first source is not ready](replay-passes-on-a-part.md) | `followers/replay-passes-on-a-part` | [`FollowCommandTest.aReplayTakesNoHeightFromASourceThatIsBehind`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java) |
| [`replay` overwrites the config of any follower that has `everyCut`](replay-takes-an-archives-folder.md) | none | [`FollowCommandTest.aReplayLeavesAnAuditingArchivesFolderAlone`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java) |
| [A liar's replays took other payers' shares of a cut](replays-take-a-payers-share.md) | `consensus/liar-replays-shut-payers-out` | [`CutSharesTest.aLaneOfReplaysAndEmptyKeysCrowdsNoOtherLaneOut`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) |
| [A timer that reposts a small upgrade made every cut take seconds](reposted-upgrades-stall-cuts.md) | `reposted-upgrades-stall-cuts` | [`ServiceWorkTest.postingASmallUpgradeDoesNotWalkTheLargeCodeEachTime`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java) |
| [After a refused stream, the next request's body was read as a request](request-after-refused-stream-misread.md) | `record/request-after-refused-stream-misread` | [`HttpServerTest.aBodyAfterARefusedStreamIsStillABody`](../../network/api/src/test/java/tollgate/api/http/HttpServerTest.java) |
| [A clean restart of everything makes both archives lose deployments that they had shown](restart-of-all-loses-archived-cuts.md) | `followers/restart-of-all-loses-archived-cuts` | [`LastCopyTest.aStopSavesEveryCutThatWasShown`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [A healthy validator runs out of heap at every start](restart-out-of-heap.md) | `storage/restart-out-of-heap` | [`DiskTest.readingAllRecordsOfAKindLeavesTheCacheWithinItsLimit`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java) |
| [Restarted with its source, a follower says ready and shows a balance from before payments that it confirmed](restarted-follower-shows-old-balance.md) | `record/restarted-follower-shows-old-balance` | [`FollowersTest.oneThatRestartsWithItsSourceIsNeverReadyBelowWhatItHasShown`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java) |
| [An archive that has left serves no history after a restart unless it is fed, and its successor gives the receipts up](restarted-leaver-serves-no-history.md) | `operator/restarted-leaver-serves-no-history` | [`VotingArchiveTest.oneThatHasLeftShowsItsHistoryAfterARestartThoughNoOneFeedsIt`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java) |
| [A leaver that missed its handover took its peer port again at each start, and its successor exited](restarted-leaver-takes-its-port-back.md) | none | [`RunbooksTest.aLeaverThatMissedItsHandoverLetsGoOfItsPeerPort`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aSuccessorStartsWhileItsLeaverStillHoldsThePeerPort`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [Restarts let a validator fill a short disk, and halt](restarts-fill-a-short-disk.md) | `restarts-fill-a-short-disk` | [`SmallDiskTest.restartsForgiveNoDebt`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [A restored archive overwrites a whole file of cuts with its older copy](restored-archive-overwrites-its-cuts.md) | `followers/restored-archive-overwrites-its-cuts` | [`LastCopyTest.anOlderCopyOfAFileOfCutsDoesNotReplaceIt`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [Restored backups vote twice, and fork history](restored-backups-fork.md) | N10, `break-saved/chmod-stops-resume`, `break-saved/old-backup-not-noticed`, `break-saved/recovery-stalls-on-moved-disk` | [`RecoveryTest.disksThatAreKnownToBeCopiesNeverOutwaitThePeerThatKnowsBetter`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java), [`DataFolderTest.onlyARestoredFolderIsACopyAndOnlyUntilItIsTrusted`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [Backups that are copied slowly, or laid over their folder, go unnoticed](restored-copy-unnoticed.md) | N10, `ops6/restored-copy-unnoticed`, `break-saved7/hot-copy-of-0.4.0-unnoticed` | [`RunbooksTest.aRunningValidatorsBackupThatIsLaidOverItsFolderIsKnownToBeOld`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A third of the validators, restored from images of their disks, can fork history](restored-images-fork.md) | N10 | [`ForkTest.restoredImagesNeverStartASecondBranch`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [A restored joiner formatted itself again, erased its trace, and forked history](restored-joiner-formats-itself.md) | none | [`RunbooksTest.aKeyWhoseMachineSawItVoteDoesNotSeemNew`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aFollowerThatFormatsItselfIsNeverPresumedNew`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [Three joiners that were restored file by file formatted themselves as originals, and forked history](restored-mark-passes-for-new.md) | none | [`NewKeyMarkTest.aMarkThatIsRestoredBesideItsKeyCountsForNothing`](../../network/node/src/test/java/tollgate/node/config/NewKeyMarkTest.java), [`NewKeyMarkTest.norIsABackupOfHardLinks`](../../network/node/src/test/java/tollgate/node/config/NewKeyMarkTest.java) |
| [TypeScript ends a resubmission as `pruned` after one passing fault of the archive](resubmission-says-pruned-of-busy-archive.md) | `edges/resubmission-says-pruned-of-busy-archive` | [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts) |
| [A retired plain name could go to other code](retired-name-goes-to-other-code.md) | `label-goes-to-other-code` | [`RetiredLabelsTest`](../../ledger/state/src/test/java/tollgate/state/RetiredLabelsTest.java) |
| [A retired name locks what a service collects](retired-name-locks-collected-money.md) | `plain/retired-name-locks-collected-money` | [`PlainAndServicesTest.whatIsCollectedNeedsAWayOutThatCannotRetire`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java) |
| [A retired quorum could certify a later height](retired-quorum-forges-a-chain.md) | none | [`HandoverTest.aRetiredQuorumCertifiesNoLaterHeightByWayOfAnEarlierOne`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`committee.test.ts`](../../clients/typescript/test/committee.test.ts) |
| [Near the limit, a deployment that had been turned away twice waited 9 s](retries-follow-one-route.md) |  | [`SubmitTest.whatWasRefusedRoomThriceGoesToAnyValidator`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), and its like in [`failover.test.ts`](../../clients/typescript/test/failover.test.ts) |
| [A `return` still sent a row's stack to the wrong party](return-drops-a-taken-stack.md) | `contracts/K7-return-refunds-a-split-stack`, K7 | [`MovesTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [A `return` in a loop kept what earlier turns did, and refunded the payment](return-in-a-loop-keeps-goods-unpaid.md) | `return-in-a-loop-keeps-goods-unpaid`, `sound-sources-refused` | [`MovesTest.aCallersPaymentIsJudgedOnEachPathAndTurn`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [Three forms of `return` still kept a sale and refunded its payment](return-still-keeps-goods-unpaid.md) | `return-still-keeps-goods-unpaid` | [`UnpaidSalesTest`](../../ledger/state/src/test/java/tollgate/state/UnpaidSalesTest.java), [`MovesTest.aReturnInALaterBranchKeepsNoUnpaidSale`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), [`MovesTest.norDoesOneInAPrivateMethod`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), [`MovesTest.norOneThatDropsWhatEarlierTurnsGathered`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) |
| [A returning archive ends its own hold, and its source prunes the only copy](returning-archive-ends-its-own-hold.md) | none | [`LastCopyTest.soDoesOneThatReachesThePresentBeforeItFillsItsGap`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [A source that skipped to a snapshot dropped the cuts that it held for an archive](returning-source-drops-held-cuts.md) | `returning-source-drops-held-cuts`, `restarted-source-hides-held-cuts` | [`LastCopyTest.soDoesOneWhoseOnlySourceHasSinceSkippedToASnapshot`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [A returning validator's fetch fills a short disk, halts it, and stalls all who share that disk](returning-validator-fills-disk.md) | `storage/returning-validator-fills-disk` | [`SmallDiskTest.aFetchWaitsForRoom`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [Under rules 4, a cut can write or import more than the heap holds](rules-4-cut-outgrows-heap.md) | `machine/rules-4-cut-outgrows-heap`, N41 | [`SmallHeapTest`](../../ledger/state/src/test/java/tollgate/state/SmallHeapTest.java) |
| [`run` failed on any call that sent on a plain name](run-fails-on-a-sent-message.md) | none | [`SentMessagesTest`](../../tools/cli/src/test/java/tollgate/cli/language/SentMessagesTest.java) |
| [The runbook called an archive's backup useless, and left out the certificate of an https address](runbook-omits-steps.md) | `ops4/archive-backup-is-of-use`, `ops4/https-card-serves-plain` | none: the faults were in the text. The tester's controls are the steps that it now gives |
| [A running total that gained a time or a pot's count on each call overflowed, and locked the pot](running-total-overflows.md) | `break-prover3/sums-of-products` | [`TotalsTest.noTotalLocksItsPot`](../../calculus/machine/src/test/java/tollgate/machine/TotalsTest.java), [`LocksTest.aRunningTotalAddsOnlyWhatIsNewOrIsTested`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [A scenario forgot the names of columns](scenario-drops-column-names.md) | none | [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java) |
| [A scenario could not follow a service's money past its end](scenario-loses-an-ended-service.md) | none | [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java) |
| [A scenario passed lines that did not hold](scenario-passes-wrongly.md) | none | [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java) |
| [One bad file stopped all scenarios, and some results could not be written](scenario-stops-at-one-file.md) | none | [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java) |
| [The seller of the shipped sealed auction picks the price](sealed-auction-seller-picks-the-price.md) | `contracts/sealed-auction-seller-picks-the-price` | [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java), with `sealed-auction.scenario` |
| [In the plain sealed auction, a bid that was opened during the close escaped its forfeit](sealed-bid-escapes-its-forfeit.md) | `plain-sealed-bid-escapes-its-forfeit` | [`SealedAuctionTest.aBidThatIsOpenedAsTheAuctionClosesStillForfeits`](../../tools/load/src/test/java/tollgate/load/examples/SealedAuctionTest.java) |
| [The sealed auction took a `closeAt` in seconds](sealed-close-in-seconds.md) | none | [`sealed-auction.scenario`](../../examples/services/sealed-auction.scenario) |
| [A sealed auction that closed before its reveal took a tenth of every bid](sealed-no-reveal-window.md) | `inputs/sealed-no-reveal-window` | [`SealedAuctionTest.anAuctionWithNoTimeToOpenABidTakesNone`](../../tools/load/src/test/java/tollgate/load/examples/SealedAuctionTest.java) |
| [The seller of the sealed service could leave no time to reveal, and take every stake](sealed-seller-takes-every-stake.md) | `sealed-seller-takes-every-stake` | [`sealed-auction.scenario`](../../examples/services/sealed-auction.scenario), "there is always a minute to reveal" |
| [After a restore, sealing one history file replaces another](sealing-overwrites-a-volume.md) | `ops6/sealing-overwrites-a-volume` | [`ShelfTest.theFilesOfTwoRunsThatAreLaidTogetherLoseNoHeight`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [`secp256k1Verify` accepts forged signatures](secp256k1-does-not-hash.md) | `contracts/secp256k1-does-not-hash` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "secp256k1Verify takes a hash that the code works out" |
| [A key file that is not valid JSON puts its secret in the log](seed-in-log.md) | `operator/seed-in-log` | [`JsonTest.aComplaintDoesNotQuoteASecret`](../../network/schema/src/test/java/tollgate/schema/JsonTest.java) |
| [A send is left out for its toll, and the rest of the deal goes on](send-left-out.md) | `programs/known-N14-N65-send-left-out`, N14, N65 | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A built service is not checked if its source cannot be compiled again](service-without-source-is-not-audited.md) | none | [`AuditTest.soIsOneWhoseSourceIsMissingOrAnothers`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [A chain of services overflowed the stack](services-overflow-the-stack.md) | `services-overflow-the-stack` | [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java) |
| [An archive did not read its newest file of cuts again after damage, until newer cuts came](set-aside-newest-cuts-stay-unread.md) | none | [`CutLogFaultsTest`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java) |
| [`genesis` reads `1000,000` as 1,000 tokens, against `--decimal-mark .`](sheet-ignores-decimal-mark.md) | `operator/sheet-ignores-decimal-mark` | [`BalanceSheetTest.aNumberThatContradictsTheDecimalMarkOrNeedsItIsRefused`](../../network/node/src/test/java/tollgate/node/genesis/BalanceSheetTest.java) |
| [A third of the validators' keys could forge the receipt that clients took by default](short-receipt-by-default.md) | N11, N12 | [`OneValidatorsWordTest.theFullFormIsTheDefault`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts) |
| [A look-up with a timeout misses an entry that a long call has in hand, and can pay twice](short-timeout-pays-twice.md) | `final4/short-timeout-pays-twice` | [`GapsTest.aTimeoutShowsNothingIfACallMayKeepTheEntry`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`PassedCallsTest.noNewContractHasThoseFlaws`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) |
| [Bytes that `deploy` refuses pass by way of a file](sign-and-submit-pass-what-deploy-refuses.md) | none | [`AuditTest`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [`sign --network test` signs a payment for another network](sign-ignores-the-named-network.md) | `commands/sign-ignores-the-named-network` | [`DeceptionTest.aFileIsSignedOnlyForTheNamedNetwork`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`sign` showed different payments alike, vouched for false signatures, and lost true ones](sign-misleads.md) | `clients/sign-hides`, `commands/sign-unchecked`, `commands/sign-race` | [`SignedAsShownTest`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [`sign` says that a file posts the agreed upgrade, and it posts other code](sign-names-other-code-than-it-posts.md) | `commands/sign-names-other-code-than-it-posts` | [`DeceptionTest.signNamesTheCodeThatTheUpgradeIsGiven`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`DeceptionTest.noByteOfADeploymentChangesUnseen`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`sign` says `expired` of a payment that ran](sign-says-expired-of-paid.md) | `clients6/sign-says-expired-of-paid` | [`OfflineCommandsTest.whatHasExpiredIsShownButNotSigned`](../../tools/cli/src/test/java/tollgate/cli/user/OfflineCommandsTest.java) |
| [A third who pass on no blocks stop a loaded network](silent-forwarders-stop-the-network.md) | none | [`CrewsTest.aThirdThatPassNothingOnDelayFewBlocks`](../../network/consensus/src/test/java/tollgate/consensus/CrewsTest.java) |
| [A wiped validator pays a round trip for each 440 KiB of old receipts](slow-backfill.md) | N26 | [`BackfillTest.aLongGapTakesFewerRoundTripsThanAQuarterOfItsBatches`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [While a slow clock's vote was needed, time that a restart had lost was not made up](slow-clock-after-a-stop.md) | N42, `core/slow-clock-loses-time-in-a-stall` | [`SlowClockTest.norDoesOneWhoseLinksStall`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.norDoesOneThatRestartsMeanwhile`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.norDoHandovers`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`ClockTest.onSlowLinksOnlyAClockThatIsSlowIsNamed`](../../network/consensus/src/test/java/tollgate/consensus/ClockTest.java) |
| [After all processes have stopped, a slow clock whose vote is needed holds time back](slow-clock-after-all-processes-stop.md) | N42, K21 | [`SlowClockTest.aSlowClockHoldsNothingBackIfOnlyTheProcessesHaveStopped`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java) |
| [After a power cut everywhere, one slow clock and one latecomer halted the network for good](slow-clock-and-a-latecomer.md) | none | [`SlowClockTest.oneThatLostItsDiskInAPowerCutEverywhereGetsReadyBesideASlowClock`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.allGetReadyThoughALiarShowsARightClockAndNeverVotes`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`ClockTest.theClocksOfThoseWhoAreCatchingUpDoNotStandInForASlowOne`](../../network/consensus/src/test/java/tollgate/consensus/ClockTest.java) |
| [A restored joiner with a slow clock and a stale source got a launch token, and forked history](slow-clock-gives-a-restored-joiner-a-token.md) | none | [`RunbooksTest.aFollowerThatFormatsItselfIsNeverPresumedNew`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [One slow clock stopped the ledger's time when its vote was needed, and payments failed](slow-clock-holds-time.md) | `timing/N42-slow-clock`, N42 | [`SlowClockTest.aSlowClockWhoseVoteIsNeededHoldsNothingBack`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java) |
| [A wiped joiner with a slow clock takes itself for new, and a late one for lost](slow-clock-joins-twice.md) | `feeds/slow-clock-joins-twice`, `feeds/late-joiner-stalls` | [`PromotionTest.aSlowClockAndStaleSourcesDoNotMakeAWipedOneNew`](../../tools/sim/src/test/java/tollgate/sim/stories/PromotionTest.java), and `twoThatFirstCatchUpAfterTheHandoverCompleteTheQuorum` |
| [A slow disk whose vote was needed gave a silence of 30 s every minute](slow-disk-outlasts-timeouts.md) | `record/slow-disk-outlasts-timeouts` | [`SlowLinksTest.soIsOneWhoseDiskIsSlow`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java) |
| [A slow head is not dropped after 20 s, and `HEAD` on a stream never ends](slow-head.md) | `guards/slow-head-outlasts-20-s`, the lead on `HEAD` | [`ReservationTest.aRequestsTimeRunsFromItsFirstByte`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`HeavyRequestsTest.theHeadOfAStreamEnds`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [Liars who serve a snapshot slowly keep a validator out for over a minute](slow-liars-hold-a-fetch.md) | N35 | [`SlowFetchTest.liarsWhoDripAreGivenUpEvenWithNoDisksToFallBackOn`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java) |
| [Over links of a second or more, a wiped validator never comes back](slow-links-never-fetch.md) | `core/slow-link-never-restores` | [`SlowFetchTest.aWipedValidatorComesBackOverLinksOfSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java), [`BackfillTest.aGapIsFilledOverTheSlowestLinks`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [Links of 2 s each way gave no receipts, though 10 s is allowed](slow-links-stall.md) | `timing/N43-slow-links`, N43 | [`SlowLinksTest.receiptsComeWithinTwentyJourneysAndKeepComing`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java) |
| [Old receipts that only a slow peer or leaver has are never fetched](slow-sole-holder.md) | none | [`BackfillTest.aGapIsFilledFromASlowSoleHolderWhileOthersDenyInTime`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.anArchiveWaitsForALeaverBehindTheSlowestLinks`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [Disks that had been slow kept timeouts stretched](slow-syncs-remembered.md) | none | [`PacemakerTest.aLeaderThatWasPausedWhileDisksWereSlowIsReplacedSoonAfterTheyAreQuick`](../../network/consensus/src/test/java/tollgate/consensus/PacemakerTest.java) |
| [A slow validator deposes a sound leader](slow-validator-deposes-a-leader.md) | none | [`ObjectionsTest.oneThatRunsCutsLateEndsNoTerm`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java) |
| [A validator that is merely slow leaves no fault to spare](slow-validator-leaves-no-spare.md) | `load/slow-validator-leaves-no-spare` | [`LeapsTest.aSlowValidatorIsStillASpare`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java) |
| [`devnet up` could list as unready a validator that it had just seen ready](slow-validator-shown-unready.md) | none | [`DevnetCommandTest`](../../tools/cli/src/test/java/tollgate/cli/network/DevnetCommandTest.java), only under such pauses. A test of its own would depend on timing |
| [With a small history budget, a validator fetches and prunes one height without end](small-budget-never-ready.md) | `upkeep/small-budget-never-ready` | [`BackfillTest.aHeightThatIsPrunedAsSoonAsItIsFetchedIsNotFetchedAgain`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [A small disk fills at a high rate before history is rationed](small-disk-fills-at-a-high-rate.md) | none | [`SmallDiskTest.paymentsCannotFillASharedDiskAndAllThatAreAdmittedAreAnswered`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) |
| [A small timer had the large one beside it written again](small-keys-rewrite-large-values.md) | `ledger/small-timers-beside-large-ones-kill-validators` | [`ServiceWorkTest.smallTimersLeaveTheLargeOnesBesideThemAlone`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java) |
| [Sound programs that 0.4.0 proved were refused, with advice that did not work](sound-programs-refused.md) | `contracts/sound-programs-refused` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A true source was called false if it used what an upgrade had added](source-differs-after-an-upgrade.md) | none | [`TermsTest.aSourceMayCallWhatAnUpgradeHasAdded`](../../tools/cli/src/test/java/tollgate/cli/user/TermsTest.java) |
| [A URL in the source makes an escrow pay a stranger](source-text-decides-caller.md) | `programs/url-in-source-pays-stranger`, N9 | [`SourceTest.aUrlInTheSourceChangesNothing`](../../calculus/machine/src/test/java/tollgate/machine/SourceTest.java), [`RightPartyTest.noProgramStartsWhoseMeaningRestsOnItsSource`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [A sponsor who uses `sign --key` on a file with no other signer pays what it draws](sponsor-as-the-only-signer.md) | K28 | [`SponsoringTest.norDoesTheCommand`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java) |
| [A sponsor put up more than `sign` showed](sponsor-pays-more-than-shown.md) | `sponsor-pays-more-than-shown` | [`CeilingTest`](../../ledger/state/src/test/java/tollgate/state/CeilingTest.java), [`SponsoringTest`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [A purse that was bound to a program took any imports](bound-purse-takes-any-imports.md) | `bound-purse-takes-any-imports` | [`PurseNamesTest`](../../clients/java/src/test/java/tollgate/client/PurseNamesTest.java), [`SponsoringTest`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [A replaced key still signed for other accounts that listed it](revoked-key-owns-elsewhere.md) | none | [`RotationTest.aKeyThatIsReplacedInItsOwnAccountIsReplacedInThoseThatListIt`](../../ledger/state/src/test/java/tollgate/state/RotationTest.java), [`AccountsTest.anOwnerWhoReplacesTheirKeyKeepsTheirPlace`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java) |
| [A stranger's reference passed for its sponsor's](sponsors-fuel-backs-a-reference.md) | none | [`TrailTest.aSponsorsFuelBacksNoReference`](../../tools/cli/src/test/java/tollgate/cli/user/TrailTest.java) |
| [A stolen limited key shut its account's owners out](limited-key-blocks-its-owners.md) | none | [`LimitedKeysTest.itNeverWaitsForAnImportInItsOwnersPlaces`](../../ledger/state/src/test/java/tollgate/state/LimitedKeysTest.java) |
| [A sponsor paid a user's bond](sponsor-pays-bond.md) | `sponsor-pays-bond` | [`SponsoringTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/SponsoringTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts) |
| [A squatter on an open name still voided a close, by a toll that has no value](squatters-toll-voids-close.md) | `break-machine/squatters-toll-voids-close` | [`RightPartyTest.aSquatterOnAnOpenNameFaultsNoBodyThatUsesItLater`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [The prover missed places where a fault loses something](stakes-missed.md) | `contracts/close-in-a-contract-voided`, `contracts/item-payment-half-commits`, `contracts/private-join-bounces-entry`, `contracts/empty-entry-hides-custody`, `contracts/poisoned-state-locks-pot`, `break-prover/second-key-hides-custody`, `break-prover/full-log-locks-pot` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A validator that lacks the newest heights answers as if nothing were missing](stale-answers-pass-for-whole.md) | `operator/left-validator-hides-history`, `core/stale-page-skips-receipts`, `clients/history-hole-on-stale`, `clients/receipt-denied-by-cut-off`, `clients/events-replays-from-stale` | [`WholeHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/WholeHistoryTest.java), [`ApiTest.aStaleValidatorDoesNotSayWhatHeightIsNow`](../../network/api/src/test/java/tollgate/api/ApiTest.java) |
| [A validator that restarts across a handover says that it has caught up while it replays](stale-before-caught-up.md) | `record4/stale-before-caught-up` | [`ChangingCommitteeTest.oneThatRestartsAsItsEpochEndsHasNotCaughtUpWhileItReplays`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java) |
| [With only followers, one that is cut off stops the feed in silence](stale-follower-stops-the-feed.md) | `edges/stale-follower-stops-the-feed` | [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts) |
| [After a restart of many, the alert that the network has stalled does not fire](stall-alert-goes-silent.md) | `operator/stall-alert-goes-silent` | [`FreshnessTest.oneThatHasSeenNoCertifiedCutDoesNotPassForFresh`](../../network/validator/src/test/java/tollgate/validator/FreshnessTest.java) |
| [A channel that holds messages is listed as empty](state-channel-empty.md) | `commands/state-channel-empty`, `clients/state-channel-late-name` | [`ContentsTest`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java) |
| [`state` did not say which asset a stack holds](state-hides-the-asset.md) | none | [`ManualTest`](../../tools/cli/src/test/java/tollgate/cli/user/ManualTest.java) |
| [A large state uses up the process's file descriptors](state-log-uses-up-descriptors.md) | none; a lead from reading | [`StateLogTest`](../../network/validator/src/test/java/tollgate/validator/snapshot/StateLogTest.java) |
| [A kept name that is made late is listed as empty if only an upgrade sends on it](state-misses-late-kept-name.md) | `web/state-misses-late-kept-name` | [`ContentsTest.soIsOneThatIsMadeAfterAReceive`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java) |
| [A kept name is listed as empty if only an upgrade sends on it](state-misses-upgrades-channel.md) | `clients6/state-misses-upgrades-channel` | [`ContentsTest.aKeptNameIsKnownThoughOnlyAnUpgradeSendsOnIt`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java) |
| [If a program imports one name twice, a statement can name a contract that only emitted](statement-also-names-an-emitter.md) | `commands/K15-statement-names-an-emitter`, K15 | [`BooksTest.aCallThatImportsOneNameTwiceIsNotBookedToAnEmitter`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java) |
| [In a container, `statement --out books.csv` destroys `books.csv.1`](statement-destroys-a-numbered-file.md) | `commands/statement-destroys-a-numbered-file` | [`DeceptionTest.aStatementLeavesOtherFilesAlone`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A statement's running balance went negative within a receipt](statement-dips-below-nothing.md) | none | [`BooksTest.aBalanceDoesNotGoBelowNothingWithinAReceipt`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java) |
| [A statement booked a deployment to the service that it imported](statement-names-the-import.md) | none | [`BooksTest`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java), [`ReceiptTextTest`](../../tools/cli/src/test/java/tollgate/cli/ReceiptTextTest.java) |
| [A statement left out contracts and mints, and lumped fuel with money](statement-omits-the-contract.md) | none | [`BooksTest`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java), [`ItemsTest`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java) |
| [`status` with one paused validator, and `audit` with none, judge the old committee](status-and-audit-use-an-old-committee.md) | none | [`RunbooksTest.soItDoesWhileOneIsPausedAndInAnAudit`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [After a change of committee, `status` counts the one that left as a ready validator](status-counts-a-leaver.md) | `operator/status-counts-a-leaver` | [`RunbooksTest.aFileFromBeforeAChangeStillShowsWhoIsMissing`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [`devnet down` and `host stop` can return while the data folder is still locked](stop-returns-too-soon.md) | none; a test that failed once | [`RunbooksTest.recoverTakesNeitherALostDiskNorAnOldOneForASurvivor`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A follower's cursor jumps over the receipts just under a damaged file](stranded-heights-skipped.md) | `core/damaged-file-stream-skips-receipts` | [`ShelfTest.heightsWhoseCertificateLiesInAGapArePartOfIt`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [A stranger kept the heir waiting](stranger-keeps-the-heir-waiting.md) | `stranger-keeps-the-heir-waiting` | [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java) |
| [Anyone can stop a validator from ever freeing its cuts and its state's log](stranger-pins-old-snapshot.md) | `storage/stranger-pins-old-snapshot` | [`HearsayTest.aStrangerKeepsASnapshotForTenMinutesAndNoLonger`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java) |
| [Strangers make an accepted run fault as `no-room`](strangers-cause-no-room.md) | `ledger/N1-strangers-cause-no-room`, N1 | [`CreditTest.howeverManyRunsWaitForRoomNoneFaultsAndOthersAreServed`](../../ledger/state/src/test/java/tollgate/state/CreditTest.java), [`RationedHistoriesTest`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java) |
| [A stranger's code that a call wakes can make that call wait for room](strangers-code-stops-a-run.md) | E | [`HeldUpTest.aStrangersCodeThatACallWakesDoesNotStopIt`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.norDoesItUseUpTheDepositFirstOrGetLost`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`RationedHistoriesTest.soItIsWhileStrangersListenAndTheirCodeAllRuns`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java) |
| [A stranger could lock the pay of two load boards, and shut the buyer out of the manual's `hold.rho`](strangers-lock-three-examples.md) | none | [`LaneTest.aShipperRefusesAClaimThatWouldLockItsPay`](../../tools/load/src/test/java/tollgate/load/examples/LaneTest.java), [`LargeContractsTest`](../../tools/load/src/test/java/tollgate/load/examples/LargeContractsTest.java), [`manual.scenario`](../../tools/cli/src/test/resources/manual.scenario) |
| [`committee submit` reports a failure for a change that has just taken effect](submit-denies-its-own-change.md) | none; seen while rerunning `record/handover-crash-loses-state` | [`MissedHandoverTest.aChangeThatTakesEffectWhileItIsBeingSubmittedHasNotFailed`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java) |
| [`committee submit` gave up before its timeout, though the change had passed](submit-gives-up-at-a-silence.md) | none | [the witness's round `handover-blackout`](../../tools/witness/witness/nemesis.py) |
| [`submit` sent a block with swapped parameters, which `deploy` refused](submit-skips-parameter-names.md) | none | [`AuditTest.swappedParametersAreRefusedOnceTheImportIsKnown`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), and [`TollsTest.submitTriesTheTollsOfAFileThatHasNotRun`](../../tools/cli/src/test/java/tollgate/cli/user/TollsTest.java) |
| [A successor that follows exits with 70 if the leaver still holds its peer port](successor-halts-on-leavers-port.md) | none | [`MeshTest.aSuccessorTakesItsPortOnceTheLeaverLetsGo`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java) |
| [An archive's successor that caught up as a follower does not wait for the leaver, and is ready without the old receipts](successor-that-followed-does-not-wait.md) | `operator/successor-that-followed-does-not-wait` | [`BackfillTest.whatAFollowerGaveUpIsAwaitedFromLeaversOnceItJoins`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [The switch to rules 5 locks a purse that is bound to some built programs](switch-locks-bound-purse.md) | `machine/bound-purse-locked` | [`BoundPurseTest`](../../ledger/state/src/test/java/tollgate/state/BoundPurseTest.java) |
| [A run of CI printed seven failures that no record explains](tape-recorder-printed-failures.md) | K53 | `./tollgate test replay4 replay5 replay6`, through [`tools/record-tapes`](../../tools/record-tapes) |
| [A pool that is fed through a teller pays one saver twice](teller-pool-refunds-wrong-saver.md) | `plain/teller-pool-refunds-wrong-saver` | [`PlainAndServicesTest.aTellerGivesAPoolOneHome`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java), and [`PoolTest.aTellersClientIsPaidInItsOwnTokens`](../../calculus/machine/src/test/java/tollgate/machine/PoolTest.java) |
| [`build` cleared an old teller whose bank was not known](teller-raises-no-doubt.md) | none | [`AuditTest.anOldTellerIsNotClearedWhileItsBankIsUnknown`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [Terms read by id hide that a service's code has been replaced](terms-by-id-hides-upgrade.md) | `clients/terms-by-id-hides-upgrade` | [`DeceptionTest.anUpgradeShowsByNameAndById`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts) |
| [No one can read a running contract's arguments](terms-unreadable.md) | `terms-unreadable` | [`TermsTest.anEscrowShowsWhomItPays`](../../tools/cli/src/test/java/tollgate/cli/user/TermsTest.java) |
| [The Java client's test clock stepped while a request was under way](test-clock-steps-beside-a-compiler.md) | none | [`IdleClockTest`](../../clients/java/src/test/java/tollgate/client/IdleClockTest.java) |
| [Limits of stack and time, and a test of copies, were loosened when they failed now and then](tests-loosened-for-busy-machines.md) | K58 | [`HostileTest.checkingAServiceNeedsLittleStackUnderEachCompiler`](../../tools/hostile/src/test/java/tollgate/hostile/HostileTest.java), [`SubmitTest`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`tools/upgrade`](../../tools/upgrade) |
| [Two Java tests failed on two cores](tests-on-two-cores.md) | K56 | `taskset -c 0,1 ./tollgate test java` |
| [Tests of the manual could read a balance from a validator that lagged](tests-read-before-a-laggard.md) | none | [`UserCommandsTest`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), `theManualsCommandsWorkInOrder` |
| [Four tests of 0.6.0 were weaker than those that they replaced](tests-that-their-authors-weakened.md) | K60 | [`FloodTest`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`ChangingCommitteeTest`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), [`ManualTest`](../../tools/cli/src/test/java/tollgate/cli/user/ManualTest.java) |
| [On a thin link to the only archive, old history was never read](thin-link-never-proves.md) | `break-clients4/thin-link-never-proves` | [`HistoryTest.theOneArchiveIsAskedForFewerCutsOnceTheyDoNotComeInTime`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [On very thin links a burst takes several times as long as sending it](thinner-links-carry-copies.md) | none | [`ThinLinksTest.soIsOneOnThinnerLinks`](../../network/consensus/src/test/java/tollgate/consensus/ThinLinksTest.java) |
| [A third of the keys can stop every validator for good with a short certificate](third-of-keys-stops-network.md) | N12 | [`ShortReceiptsTest.aFullCertificateThatContradictsAShortOneStopsOnlyWhoeverServedIt`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java) |
| [Three archives that name each other stall for 2 s in every 7, with no fault](three-archives-stall-in-turn.md) | `followers/three-archives-stall-in-turn` | [`FollowersTest.threeThatNameEachOtherStallOnlyOnce`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java) |
| [Three liars freeze TypeScript's feed](three-liars-freeze-the-feed.md) | none | [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts) |
| [Exit 0 with the answer lost, a true proof called damaged, and another network called ready](three-small-falsehoods.md) | `clients6/three-small-falsehoods` | [`MainTest.anAnswerThatCannotBeWrittenIsAnErrorUnlessItsReaderHasLeft`](../../tools/cli/src/test/java/tollgate/cli/MainTest.java), [`UserCommandsTest.aSavedListOfBalancesVerifiesUntilItIsEdited`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.theStatusOfAnotherNetworkAtTheSameAddressesIsNotThisOnes`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java) |
| [Three upgrades aborted a timer that was set without `try`](three-upgrades-abort-a-safe-timer.md) | `three-upgrades-abort-a-safe-timer` | [`ServiceUpgradeTest.aTryInTheFirstCodeDoesNotCoverTimersThatLaterCodeSet`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java) |
| [An index that grew with the time faulted every call before it took the pot](time-index-bars-the-way.md) | `break-prover5/time-index-bars-the-way` | [`LocksTest.soMayTheTimeOrAPartysOwnEntry`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [An amount times the time that had passed overflowed, and locked the pot](time-overflows-a-product.md) | `money/time-overflows-vesting`, `break-prover3/product-before-state-locks`, `break-prover3/timer-only-product-voids`, `break-prover3/advised-time-test-refused`, `break-prover3/sum-hides-product`, `programs4/split-part-hides-product`, `programs4/timer-count-product-voids` | [`MeaningTest.soIsAProductThatTimeOrCallsWouldOverflow`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.alsoOnTheWayToTheTokensAndWithNoCaller`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`LocksTest.aProductOfAPaymentIsSparedOnlyIfLessWouldDo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.aCountOfItsOwnTokensGoesUpToWhatItDraws`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) |
| [After trouble had ended, a paused leader still cost 3 to 8 s](timeouts-stay-stretched.md) | `core/timeouts-stay-stretched` | [`SlowLinksTest.onceLinksAreQuickAgainAPausedLeaderIsReplacedWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java), [`SlowLinksTest.soItIsOnceCutsAreNoLongerLost`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java) |
| [TLS buffers lie outside the API's limits, and use up direct memory](tls-buffers.md) | `guards/tls-slow-readers-exhaust-direct-memory`, N48 | [`ReservationTest.halfSentTlsRecordsCountAndADroppedConnectionClosesAtOnce`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java) |
| [A deployment was sent although its tolls could not be tried](tolls-untried-in-silence.md) | none | [`SignedAsShownTest.aDeploymentWhoseTollsCannotBeTriedIsNotSent`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java) |
| [A program that a later checker accepts would split a network that still runs rules 4](too-new-program-splits-rules-4.md) | C | [`OtherRulesTest.soItIsUnderLaterRulesThatKnowOnlyTheOlderVersion`](../../ledger/rules3/src/test/java/tollgate/rules3/OtherRulesTest.java) |
| [The training failed on a busy machine, and a whole run of the tests with it](training-gave-up-on-a-busy-machine.md) | none | none |
| [The training network once did not start](training-network-did-not-start.md) | K52 | none, since it takes minutes of starved cores |
| [Four traps of freezes, heirs and homes compiled](traps-that-compiled.md) | `contracts/K9-foreign-home-voids-an-auction`, K9, `contracts/K9-freeze-runs-out-a-loan`, `contracts/K9-late-debtor-pays-the-heir`, `contracts/K9-publisher-takes-stray-assets` | [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a freeze stops no deadline", and the two stories after it |
| [A true payment vanished from the items beside a rehoming the other way](true-payment-is-netted-away.md) | `true-payment-still-vanishes` | [`ItemsTest.soDoesOneThatWasRehomedToItsOwnHome`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`RandomPaymentsTest`](../../ledger/state/src/test/java/tollgate/state/RandomPaymentsTest.java) |
| [An upgrade that says `try` aborted timers that were set without it](try-lets-an-upgrade-abort-old-timers.md) | `try-lets-an-upgrade-abort-old-timers` | [`ServiceUpgradeTest.aTryInNewCodeDoesNotCoverTimersThatOldCodeSet`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java) |
| [A caller can have a `try` skip the mark of a payment, and be paid again](try-skips-a-mark.md) | `prover/try-skips-a-mark`, `break-prover5/try-skips-retire-or-credit` | [`MarksTest.whatATrySkipsBesideAPaymentDecidesNoPayment`](../../calculus/prover/src/test/java/tollgate/prover/MarksTest.java), [`MarksTest.norDoesWhatItTellsAnotherProgram`](../../calculus/prover/src/test/java/tollgate/prover/MarksTest.java) |
| [A TypeScript backend that follows thousands of idle purses stops paying](ts-followers-starve-backend.md) | `break-clients/ts-followers-starve-backend` | [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "idle followers make few requests" and the two after it; [`HistoryTest.followersShareWhatAValidatorSaysOfItself`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`FloodTest.aCrowdThatAsksForTheStatusHoldsUpNoProbe`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java) |
| [For a purse `#P`, TypeScript spends the caller's main purse](ts-spends-main-purse.md) | `clients6/ts-spends-main-purse` | [`network.test.ts`](../../clients/typescript/test/network.test.ts), "a program's own purse is the payer's that is bound to it, as for the command" |
| [A total of all tokens ever paid in or out can be driven to overflow, and lock the pot](turnover-overflows.md) | `prover/turnover-overflows`, `contracts/K6-turnover-voids-the-payout`, K6 | [`LocksTest.alsoIfThePotIsInAnotherMessage`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`TotalsTest`](../../calculus/prover/src/test/java/tollgate/prover/TotalsTest.java) |
| [A key that runs in two places goes on voting](twins-go-on-voting.md) | N51 | [`RecoveryTest.aTwinStopsVotingUntilTheOtherHasGone`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java), [`HostileTest.aTwinIsKnownByItsVoteInACertificate`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java) |
| [No whole run of the tests had been made on 2 cores](two-cores-untested.md) | N69 | `taskset -c 0,1 .ci/run` |
| [Two direct debits beside state were refused](two-debits-refused.md) | `money/two-debits-refused` | [`BusinessTest`, "so do a price and a fee"](../../tools/cli/src/test/resources/business.txt) |
| [A call that has two entries, or sends an empty one with no state in hand, can make an entry seem missing](two-lookups-pay-twice.md) | `programs4/two-lookups-pay-twice`, `break-prover5/lookup-waits-the-prover-trusts` | [`GapsTest.norDoesAnElseWaitForStateThatAMatchByShapeMayDrop`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`GapsTest.norForStateThatGoesBackOnASignalWhichMayNotBeSent`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`GapsTest.aTurnIsOneMessage`](../../calculus/prover/src/test/java/tollgate/prover/GapsTest.java), [`PassedCallsTest.noNewContractHasThoseFlaws`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) |
| [Two payers' stacks in one join pass for one party's](two-payers-are-a-pool.md) | `break-heap/join-of-two-payers-is-no-pool` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [Two restarts of an archive while a source was down stranded a hold there](two-restarts-strand-a-hold.md) | none | [`CutHoldTest`](../../network/validator/src/test/java/tollgate/validator/feed/CutHoldTest.java) |
| [Near a handover, two restored disks of four fork history with no `resume`](two-restored-disks-fork-after-handover.md) | `storage/two-restored-disks-fork-after-handover` | [`RestoredDisksTest.imagesFromJustAfterAHandoverWaitAsAnyOthers`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`RestoredDisksTest.soDoImagesWhoseOnlyWitnessHasJustJoined`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java) |
| [Two reads of a view fault past `try`](two-views-fault-past-try.md) | `ledger/two-views-fault-past-try` | [`PlainAndServicesTest.tryCatchesASecondViewForWhichNoWorkIsLeft`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java) |
| [TypeScript gave up honest pages while it verified them](typescript-gives-up-pages.md) | `break-clients/full-page-never-verifies`, `break-clients/busy-follower-skips-archive` | [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One validator's large answers could fill a TypeScript process](typescript-holds-large-answers.md) | none | [`work.test.ts`](../../clients/typescript/test/work.test.ts), "only a few of one validator's large answers are held at a time" |
| [Validators that had just come back kept a dead leader, or unseated a sound one](unfit-keeps-a-dead-leader.md) | none | [`HealingTest.thoseWhoHaveJustRestartedHelpToReplaceADeadLeader`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java), [`HealingTest.oneThatIsCutOffObjectsToNoLeader`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java) |
| [A validator that hears its peers but is not heard goes on admitting](unheard-door-admits.md) | none | [`BoundsUnderFaultsTest.oneThatHearsButIsNotHeardAdmitsNothingAfterFiveSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [An earlier release's small archive is pruned if its first start has a wrong config](unmarked-archive-is-pruned.md) | none | [`RetentionMarkTest.anEarlierReleasesSmallArchiveOutlivesAWrongConfig`](../../network/node/src/test/java/tollgate/node/config/RetentionMarkTest.java) |
| [A slow copy of a running 0.4.0 validator goes unnoticed, and a folder made under a fast clock seems a copy](unmarked-folders-misjudged.md) | `break-saved7/fast-clock-upgrade-seems-copied` | [`DataFolderTest.anEarlierReleasesFolderIsNeitherCalledACopyNorKnownToBeNone`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java), [`RunbooksTest.aFolderFromBeforeTheMarksIsNoSurvivorUntilItsOperatorVouchesForIt`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [Some nodes of a program cost no ticks, or far too few, so one run makes everyone wait](unmetered-nodes.md) | `proofs/empty-new-is-free`, `proofs/overweight-quote-undercharged` | [`TicksTest`](../../calculus/machine/src/test/java/tollgate/machine/TicksTest.java) |
| [A left archive that restarted on an empty folder made its successor say ready](unmounted-leaver-denies.md) | `ops4/unmounted-leaver-denies` | [`ChangingCommitteeTest.norDoesOneThatStartsOnAnEmptyFolder`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java) |
| [One unpublished import hides the flaws that the others show](unpublished-import-hides-the-others.md) | none | [`AuditTest.anUnpublishedImportDoesNotHideAnothersFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`AuditTest.aNamesPresentCodeDoesNotVouchForAnotherPin`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) |
| [While all reads of history failed, its files piled up without end](unread-files-pile-up.md) | none | [`DamagedHistoryTest.aDiskThatGoesOnFailingReadsHaltsItsValidatorAndLosesNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java) |
| [Restored disks fork with no reboot, if the boot id is hidden](hidden-boot-id-lets-restore-fork.md) | `hidden-boot-id-lets-restore-fork` | [`SharedVoteTraceTest`](../../network/node/src/test/java/tollgate/node/host/SharedVoteTraceTest.java) |
| [A command that is stopped may pay, and does not say how to go on](stopped-transfer-says-nothing.md) | `stopped-transfer-says-nothing` | [`StallTest`](../../tools/cli/src/test/java/tollgate/cli/user/StallTest.java) |
| [A call behind a balancer misses the service that was just deployed](call-after-deploy-finds-no-service.md) | `call-after-deploy-finds-no-service` | [`UserCommandsTest`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java) |
| [SIGUSR1 kills a validator, and its log says nothing](usr1-kills-without-a-word.md) | `usr1-kills-without-a-word` | `./tollgate test release` |
| [One bad row of 1,000 is not named](bad-row-is-not-named.md) | `bad-row-is-not-named` | [`TypedArgumentsTest`](../../tools/cli/src/test/java/tollgate/cli/language/TypedArgumentsTest.java) |
| [A bare IPv6 host is refused with a false reason](bare-ipv6-host-refused.md) | `bare-ipv6-host-refused` | [`AddressComplaintsTest`](../../network/node/src/test/java/tollgate/node/config/AddressComplaintsTest.java) |
| [TypeScript refuses bytes from another realm](bytes-of-another-realm-refused.md) | `bytes-of-another-realm-refused` | [`shapes.test.ts`](../../clients/typescript/test/shapes.test.ts) |
| [A browser calls a proxy's redirect a false answer](browser-calls-a-redirect-a-lie.md) | `browser-calls-a-redirect-a-lie` | [`peer.test.ts`](../../clients/typescript/test/peer.test.ts) |
| [A turn that a full ledger put off could pass another service's deadline](held-clock-passes-deadlines.md) | none | [`HeldClockTest`](../../ledger/state/src/test/java/tollgate/state/HeldClockTest.java) |
| [A plain name's `upgradable` mark can go unseen](upgradable-mark-goes-unseen.md) | `plain/upgradable-mark-goes-unseen` | [`PlainAndServicesTest.aCallerThatTakesAnUpgradableNameForFinalIsRefused`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java), [`DeceptionTest.soIsAnUpgradablePlainNameThatAServiceSendsOn`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [An upgrade makes a waiting timer abort](upgrade-aborts-a-waiting-timer.md) | `ledger/upgrade-aborts-a-waiting-timer` | [`ServiceUpgradeTest.soDoesOneThatOnlyAVersionInBetweenSetTimersFor`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java) |
| [An upgrade whose imports named no source let a stranger pass as the deployer](upgrade-calls-as-deployer.md) | `contracts/upgrade-calls-first-version-as-deployer`, `break-prover/built-upgrade-speaks-as-deployer` | [`MeaningTest.anImportIsTheFirstVersionsUnlessItsSourceIsAnother`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.andUnlessItIsPinnedToAnotherDeployment`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [An upgrade with one more field silenced its contract](upgrade-changes-arity.md) | `inputs/upgrade-changes-arity` | [`HandoversTest.anUpgradeThatWouldLeaveCallsUnansweredIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/HandoversTest.java) |
| [`upgrade` exits with 3 after it has sent, if its answer cannot be written](upgrade-exits-3-after-sending.md) | `commands/upgrade-exits-3-after-sending` | [`MainTest.norIsItForACommandThatPays`](../../tools/cli/src/test/java/tollgate/cli/MainTest.java) |
| [An upgrade that imports another service still calls the old one](upgrade-ignores-a-changed-import.md) | `contracts/upgrade-ignores-a-changed-import` | [`NamedColumnsTest.anUpgradeKeepsNamesAndLabels`](../../tools/cli/src/test/java/tollgate/cli/language/NamedColumnsTest.java) |
| [An upgrade's own tokens could be locked for good](upgrade-locks-its-own-state.md) | `checker/upgrade-locks-own-state` | [`MeaningTest.anUpgradeMayLockOnlyWhatTheNextOneGets`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [After an upgrade, one bad call empties the contract](upgrade-loses-the-pot.md) | `programs/upgrade-loses-the-pot` | [`RightPartyTest.aFaultInAnUpgradePutsBackWhatAnEarlierVersionLeft`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`MeaningTest.anUpgradeIsCheckedForFaultsWithTheSortsOfTheFirstVersion`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [An upgrade could not do without an import](upgrade-needs-its-imports.md) | none | [`ServiceUpgradeTest.newCodeMayStopUsingItsImportsThoughTheyHaveGone`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java) |
| [After an upgrade, calls to two contracts of one program cut into each other](upgrade-splits-calls.md) | `programs4/upgrade-splits-calls` | [`PassedCallsTest.anUpgradeToTheSameBodyKeepsShortCallsWhole`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.anEntryIsMissingOnlyOnce`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java) |
| [The documented upgrade stops every archive, and loses the cuts after the switch](upgrade-stops-every-archive.md) | none | [`LastCopyTest.anArchiveThatStopsAtASwitchOfRulesStillGetsEveryCut`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) |
| [`upgrade` refuses `PUBLISHER@ID`](upgrade-takes-no-pin.md) | none | [`DeceptionTest.aPinBindsEveryCommandThatTakesAName`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [In an upgrade, anyone passes a test of the caller](upgrade-wrong-caller.md) | `programs/upgrade-wrong-caller` | [the story `stated-callers.txt`](../../calculus/machine/src/test/resources/scenarios/stated-callers.txt) |
| [Upgrades and births checked every import's program, for no ticks](upgrades-check-their-imports.md) | `kernel/upgrading-timers-stall-for-good`, `kernel/grown-imports-stall-cuts` | [`ServiceWorkTest.anUpgradeChecksNoProgramOfItsImports`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java), [`ServiceWorkTest.norDoesABirthWhoseImportsHaveGrown`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java) |
| [Once a contract is upgraded, its deadline beats a long call again](upgrades-deadline-beats-call.md) | `break-machine/upgrades-deadline-beats-call` | [`DeadlineTest.andOneThatImportsWhatHasBeenUpgraded`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) |
| [A used-up direct debit handed back a claim that had been paid](used-up-allowance-pays-twice.md) | `contracts/used-up-allowance-pays-twice`, `break-prover/declined-draw-pays-again` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A validator ends a wait with `pending`, seconds after the deployment's receipt](validator-says-pending-of-what-has-run.md) | none | [`PendingTest`](../../network/api/src/test/java/tollgate/api/PendingTest.java), [`LateCopiesTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LateCopiesTest.java) |
| [The prover missed values that a stranger can choose, and operations that they can break](values-missed.md) | `contracts/answer-voids-escrow`, `contracts/upgrade-state-unchecked`, `contracts/wrapped-text-voids-close`, `contracts/map-to-list-voids-close`, `contracts/interpolation-voids-close`, `contracts/event-with-a-stack-voids-close`, `contracts/large-bid-overflows-fee`, `break-prover/tuple-hides-growth`, `break-prover/literal-in-a-tuple-voids`, `break-prover/prover-takes-minutes` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.whatAnImportAnswersOrAnotherVersionKeptMayBeAStrangers`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.aFeeThatARichBidderCouldOverflowIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`WorkTest.theChecksOfContractsOnOneStateTakeAtMostCubicWork`](../../calculus/prover/src/test/java/tollgate/prover/check/WorkTest.java) |
| [`verify` passes a saved balance into which another purse's assets were pasted](verify-passes-anothers-assets.md) | `commands/verify-passes-anothers-assets` | [`DeceptionTest.anothersAssetsDoNotVerify`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`verify` prints a forged payment as verified, and exits with 0](verify-prints-a-forged-receipt.md) | `commands/verify-prints-a-forged-receipt` | [`DeceptionTest.aFieldsNameDoesNotPassForAVerdict`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [`verify` passed fields that it had not checked, and a part of a run as the whole](verify-vouches-for-more.md) | `commands/verify-exact-forged`, `clients/verify-part-of-run` | [`UserCommandsTest.noFieldThatAReaderPrefersCanBeAddedToASavedReceipt`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.aLongRunIsNotPassedOffAsOverOrAsItsLastCut`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java) |
| [A plain read of a view did not pay for loading imports that had been upgraded](view-loads-unpaid.md) | none | [`PlainAndServicesTest.aReadPaysForLoadingImportsThatHaveGrown`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java) |
| [The prover takes a view for a constant](view-taken-for-a-constant.md) | `plain/view-taken-for-a-constant` | [`PlainAndServicesTest.aViewsAnswerIsAsSuspectAsACallersValue`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java) |
| [Plain code read large cells through a view, for no ticks](views-read-cells-for-nothing.md) | `plain/view-reads-of-a-big-cell-stall-all` | [`ServiceWorkTest.plainCodeIsChargedForTheCellsThatAViewReads`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java) |
| [A rebuilt archive validator says ready without its receipts while the other archive is silent](voting-archive-ignores-silent-source.md) | none | [`BackfillTest.aNamedSourceIsWaitedForUntilItAnswers`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [An archive that votes does not fetch cuts that it lacks](voting-archive-keeps-its-gaps.md) | K10 | [`VotingArchiveTest.soDoesOneThatVotes`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java) |
| [An archive that started as a member, on an empty disk, kept no deployments](voting-archive-starts-without-cuts.md) | none | [`VotingArchiveTest.soDoesOneThatVotesFromAnEmptyDisk`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java) |
| [Reads that wait fill the heap, and shut out other readers](waiting-reads.md) | `guards/waiting-reads-out-of-memory`, `guards/abandoned-min-height-blocks-reads` | [`ReservationTest.aBodyCountsForAsLongAsItsRequestWaits`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`HeavyRequestsTest.readsThatWaitForAFarHeightShutNoOneOut`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [A test of the TypeScript client failed now and then on a busy machine](web-test-needs-a-quick-liar.md) | none | [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar who is ahead puts no hole in the newest page" |
| [Tests of the TypeScript client and the explorer took it that no validator lags](web-tests-read-too-soon.md) | none | [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "one liar does not keep a run from ending" |
| [One liar's answers to polls stopped a Java client's payments](wide-answers-stop-java.md) | `exchange4/wide-answers-stop-java` | [`ReadTest.whatOneValidatorsAnswerTakesHoldsUpNoOther`](../../clients/java/src/test/java/tollgate/client/ReadTest.java), and the two after it |
| [A wide cut checked the same programs for every call](wide-cuts-thrash-programs.md) | `kernel/wide-cuts-thrash-programs` | [`ServiceWorkTest.aWideCutChecksEachProgramOnce`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java) |
| [A payout from 100 homes is booked as a release](wide-payout-is-no-payment.md) | `commands/K13-wide-payout-is-no-payment`, K13 | [`ItemsTest.aPayoutFromManyHomesIsAPayment`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java) |
| [An address that is pasted for a `Wide` amount is signed as a number of 77 digits](wide-takes-an-address.md) | `commands/wide-takes-an-address` | [`DeceptionTest.anAddressIsNeitherANumberNorAnAsset`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java) |
| [A wiped folder that restarts before its first vote can be taken for a copy](wiped-folder-seems-copied.md) | none | [`DataFolderTest.aWipedFolderIsNoCopyThoughItsLogsWereWrittenAtOnce`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [The witness took a dropped connection for a handover](witness-blackout-came-early.md) | `promises/early-blackout` | [`test_closing.py`](../../tools/witness/tests/test_closing.py) |
| [The witness excuses a twin alarm that came before the lie](witness-excuses-earlier-twins.md) | T16 | [`test_a_twin_is_not_excused_by_a_later_lie`](../../tools/witness/tests/test_promises.py) |
| [The witness crashed at a balance of over 64 bits](witness-overflows-on-a-balance.md) | none | [`test_formats`](../../tools/witness/tests/test_formats.py) |
| [The witness said that every refusal had run](witness-takes-a-name-for-a-payment.md) | none | [`test_a_refusal_may_name_a_purse_but_not_pay_it`](../../tools/witness/tests/test_promises.py) |
| [The witness verified only 30 certificates and read no stream, and a test of liars could skip itself](witness-sampled-certificates.md) | K61 | [`test_formats.py`](../../tools/witness/tests/test_formats.py), [`test_promises.py`](../../tools/witness/tests/test_promises.py), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One firing or one term takes a cut several times past its limit](work-that-cannot-stop.md) | N41, `break-heap/heavy-deadlines-stall` | [`HeavyTermsTest.aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java), [`HeavyTermsTest.theDeadlineOfTheHeaviestReceiveKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java), [`HeavyTermsTest.filingNamesCountsNoneOfTheirOwnersPrograms`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |
| [A worker that only the owner may start takes every stranger for the owner](worker-trusts-all.md) | `break-programs/owner-started-worker-trusts-all` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [With one validator dead, one wrong clock made a handover take 10 s](wrong-clock-stalls-handover.md) | `core/wrong-clock-stalls-handover` | [`SlowClockTest.aWrongClockWhoseVoteIsNeededStopsNoHandoverForLong`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java) |
| [A start can refuse a good vote log](zeros-pass-for-a-record.md) | N50 | [`LogTest.reservedZerosAreNoRecordAtAnyPosition`](../../foundation/host/src/test/java/tollgate/host/LogTest.java) |

## Not a bug

| Bug | Ids | Test |
|---|---|---|
| [`bench ledger` counts 174 `no-contract` faults](bench-no-contract.md) | N67 | none needed |
| [A bursty run refused 10,261 of its 14,067 bids](burst-refuses-most-bids.md) | none | none needed |
| [An owner's `close` waits whole for room, and bids get in meanwhile](close-waits-for-room.md) | none | [`WholeCallsTest.aCloseThatLacksRoomTakesEffectWholeOnceItHasIt`](../../calculus/machine/src/test/java/tollgate/machine/WholeCallsTest.java) |
| [An even split takes 3 s or more to heal](even-split-heals-slowly.md) | N30 | [`HealingTest.anEvenSplitHasHealedHalfASecondAfterItsLastLink`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java), [`BoundsUnderFaultsTest.anEvenSplitHealsWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [A joint purse that pays the fuel is taken for the caller](joint-purse-as-caller.md) | N59 | [`CompanyTest`](../../tools/load/src/test/java/tollgate/load/examples/CompanyTest.java) |
| [With a third of the disks lost, the network halts until its operators recover it](lost-third-halts.md) | N36 | [`ChangingCommitteeTest.aWipedDiskDoesNotWinBackItsVoteByChangingEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), [`ChangingCommitteeTest.aRecoveryLosesNoReceiptThoughOnlyOneSurvivorSawTheLast`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java) |
| [The witness reported that a minority had finalized](minority-check-misfired.md) | N62 | [`AgreementTest.neitherHalfOfAnEvenSplitFinalizes`](../../network/consensus/src/test/java/tollgate/consensus/AgreementTest.java) |
| [Three leads on the operators' tools were no bugs](operators-leads.md) | none | none |
| [A draw under a contract is refused without a total](pull-payment-needs-a-total.md) | N68 | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A few tokens stay in receives of programs that retired under rules 3](receives-left-by-rules-3.md) | N16 | [`OtherRulesTest.aReceiveThatOutlivedItsProgramUnderRules3IsServedAfterTheSwitchesAsBefore`](../../ledger/rules3/src/test/java/tollgate/rules3/OtherRulesTest.java) |
| [A bursty run refused 10,261 of 14,067 bids](refused-bids-unexplained.md) | K54 | none needed |
| [Two first messages on one name might pass for one, and a pool's piece go home](two-first-messages.md) | `money/two-first-messages` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [One TypeScript process falls behind at the peak](typescript-falls-behind.md) | N44 | none, since it is a matter of one process's CPU |
| [Two leads on archives and addresses were no bugs](waits-that-are-meant.md) | none | [`SettledGapTest.oneThatIsMadeAnArchiveWaitsForAMemberThatIsAway`](../../tools/sim/src/test/java/tollgate/sim/stories/SettledGapTest.java), [`MovedValidatorsTest.anEditOfAFileThatIsBehindItsDataFolderHolds`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java), [`MovedValidatorsTest.anEditEndsWithTheFirstChangeThatListsItsValidatorOtherwise`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java) |
