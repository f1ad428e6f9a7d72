# Bugs

One file for each bug, or for several with one cause: who found it, how it showed, its cause, its fix and its test. The testers are models.
An id with a slash names a tester's find. N1 to N69 were known when 0.4.0 was released, A to H came from a review of its code, and X1 to X18 were contradictions in its manual.
An open bug's test is expected to fail, and fails the build once it passes.

## Open

| Bug | Ids | Test |
|---|---|---|
| [Bare hexadecimal can still burn a payment](bare-hexadecimal.md) | N13, N66 | [`SignedAsShownTest.aPlaceholderInAListIsNotPaid`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java) |
| [A deployment sent to a validator that has just been cut off waits past 2 s](cut-off-door-admits.md) | N29 | [`BoundsUnderFaultsTest.aPaymentSentToAValidatorThatIsCutOffIsServedOrRefusedWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [A deadline beats a call that was accepted in time but needs over one slice to arrive, and many timers fire late](deadline-beats-long-call.md) | `ledger/N40-deadline-beats-call`, N40 | [`HeldUpTest.aLongCallThatWasAcceptedInTimeIsServedBeforeTheDeadline`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) |
| [An even split takes 3 s or more to heal](even-split-heals-slowly.md) | N30 | none yet |
| [Liars' reports of who is present are believed](false-reports-of-presence.md) | N32 | none yet |
| [The witness's default run left out the rounds that failed, and some checks became looser after 0.3.0](fault-tests-loosened.md) | T1, T7, T8, T11 | none yet |
| [A flood of valid, dear deployments slows honest users](floods-slow-honest-users.md) | N37 | none yet |
| [A change of committee stops receipts for over 2 s in a large network](handover-pause.md) | N22 | none yet |
| [After about 600 changes of 300 validators, the committee can no longer change](handovers-have-a-ceiling.md) | none | none yet |
| [A flood of large history reads makes other pages of history wait, or time out](history-reads-under-flood.md) | none | none yet |
| [Two large programs fill a contract's list of names](large-programs-fill-a-list.md) | `programs/known-N15-large-programs-fill-a-list`, N15 | [`OpenBugsTest.twoLargeProgramsDoNotShutOutAThirdSubscriber`](../../calculus/machine/src/test/java/tollgate/machine/OpenBugsTest.java) |
| [A lying leader can leave out a few lanes, or leave one region behind, for its whole term](leader-leaves-out-a-lane.md) | N31 | [`BoundsUnderFaultsTest.aLeaderCannotLeaveOutOneLaneForItsTerm`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [Lying or silent leaders in a row add up, past the 5 s in which finality should resume](leaders-in-a-row.md) | N24, N33 | [`BoundsUnderFaultsTest.liarsWhoLeadInARowCostFiveSecondsInAll`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`LeadersInARowTest`](../../network/consensus/src/test/java/tollgate/consensus/LeadersInARowTest.java) |
| [Two members that flood a validator can keep its loop busy](members-fill-the-loop.md) | none | none yet |
| [A reader who takes over 32 messages before putting any back takes over some of their deposits](reader-pays-for-wide-state.md) | `ledger/reader-pays-for-state` (its last remark) | [`HeldUpTest.aReaderWhoTakesFortyMessagesAtOnceLeavesThemTheirDepositors`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) |
| [Under rules 4, a cut can still write or import more than the heap holds](rules-4-cut-outgrows-heap.md) | N41 | [`HeavyTermsTest.whatACutWritesUnderRules4IsBounded`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |
| [Nothing bounds the time until a wiped validator is ready](slow-backfill.md) | N26 | none yet |
| [While a slow clock's vote is needed, time that a stop has lost is not made up](slow-clock-after-a-stop.md) | N42 | [`SlowClockTest.norDoesOneThatRestartsMeanwhile`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java) |
| [A returning validator can take over 60 s to serve again](slow-return.md) | N23, N28, N35 | none yet |
| [A stranger's code that a call wakes can make that call wait for room](strangers-code-stops-a-run.md) | E | [`HeldUpTest.aStrangersCodeThatACallWakesDoesNotStopIt`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) |
| [Strangers can make a run that outgrows its deposit wait, with its contract's state, for minutes or longer](strangers-hold-a-contract.md) | `ledger/N2-strangers-hold-a-contract`, N2 | [`HeldUpTest.aCallThatCopiesGrownStateHoldsNoOtherCallerUp`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.aPayerWhoPutsUpSpareRoomNeverWaitsAndGetsTheRestBack`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) |
| [After a switch of rules that left a validator behind, one more fault can stall the network](switch-leaves-no-spare.md) | N34 | [`BoundsUnderFaultsTest.aValidatorThatSupportsASwitchAndThenFallsSilentStopsNothing`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [A TypeScript backend that follows thousands of idle purses stops paying](ts-followers-starve-backend.md) | `break-clients/ts-followers-starve-backend` | none yet |
| [No whole run of the tests was made on 2 cores, and a cache hides repeated work at a handover](two-cores-untested.md) | N69 | none yet |
| [One TypeScript process falls behind at the peak](typescript-falls-behind.md) | N44 | none yet |
| [Waits passed 2 s once as a cut-off third rejoined, and once in a rolling upgrade](unexplained-slow-waits.md) | N60, N61 | none yet |
| [Some Rholang that ends is refused, or reserves far more than it uses](valid-rholang-refused.md) | N57 | [`OpenBugsTest.aRecursionThatItsAnswersSteerHasABound`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java) |
| [Near or past its limit the network turns honest deployments away, and recovers slowly](waits-near-the-limit.md) | N27, N38, N39 | none yet |
| [Some of a cut's work cannot stop, so the dearest cut takes several times its limit](work-that-cannot-stop.md) | N41, `break-heap/heavy-deadlines-stall` | [`HeavyTermsTest.aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java) |

## Shown to have no fix

| Bug | Ids | Test |
|---|---|---|
| [Floods get more into cuts than under 0.3.0, and their tests had been loosened to match](floods-get-more-in.md) | T2, T3, T4, T5 | [`FloodTest.drawsThatAreBoundToBeRefusedAreThrottledFromManyKeys`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`FloodTest.onePayerGetsAtMost1200ASecond`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`WideFloodTest`](../../network/validator/src/test/java/tollgate/validator/door/WideFloodTest.java) |
| [A running contract that 0.3.0 or 0.4.0 built keeps the flaws of its bytes](old-bytes-keep-their-flaws.md) | N3, N4, N5 | [`MeaningTest.aBuiltProgramIsRefusedAsItsSourceWouldBe`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [A few tokens stay in receives of programs that retired under rules 3](receives-left-by-rules-3.md) | N16 | none: it needs a history of rules 3 |
| [A third of the validators, restored from images of their disks, can fork history](restored-images-fork.md) | N10 | [`ForkTest.restoredImagesNeverStartASecondBranch`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [The tools of release 0.3.0 give wrong verdicts on later data](tools-of-0.3.0.md) | N19 | none: the fault is in released builds |

## Fixed

| Bug | Ids | Test |
|---|---|---|
| [Admitted deployments get no receipt, and those who wait are not told](admitted-deployments-vanish.md) | `guards/full-program-table-loses-admitted`, the first lead under "Door" | [`AdmittedTest.everyCallOfANewProgramRunsThoughTheLedgerHasNoRoomToKeepIt`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`AdmittedTest.oneThatCutAfterCutHasNoRoomForKeepsTryingAtNoCostToItsPayer`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`AdmittedTest.aCrowdOfWaitersForOldReceiptsIsServedToTheLast`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`CrowdedOutTest.itsSenderIsToldWhenTheLaneGivesUp`](../../tools/sim/src/test/java/tollgate/sim/stories/CrowdedOutTest.java) |
| [Rotating the only archive's key loses all old history](archive-key-rotation.md) | `upkeep/archive-key-rotation-strands-history`, `break-saved/leaver-that-missed-handover-strands-history` | [`BackfillTest.whatNoMemberHasComesFromALeaverWhichIsWaitedForOnceItHasServed`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [Arguments make a body fault on every call, and tokens stay locked or go to the wrong party](arguments-always-fault.md) | `programs/known-N6-piece-goes-home`, `programs/known-N8-faulting-body-keeps-tokens`, `programs/known-N55-loop-faults-past-equality`, N6, N8, N55 | [`MeaningTest.argumentsThatMakeCodeAlwaysFaultAreRefused`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [The command signed other arguments than were typed](arguments-not-as-typed.md) | `commands/date-as-subtraction`, `commands/commas-split-amounts`, `commands/repeats-dropped`, `commands/java-surrogate`, `clients/arguments-rewritten` | [`LiteralsTest`](../../calculus/prover/src/test/java/tollgate/prover/LiteralsTest.java), [`SignedAsShownTest`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`OneValidatorsWordTest.halfASurrogatePairIsNotSigned`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts) |
| [A stranger voids a proved contract with an ordinary value](caller-can-fault-missed.md) | `programs/escrow-voided-by-a-stranger`, `programs/caller-can-fault-missed`, `programs/long-text-voids-state`, `programs/sort-in-let-is-not-tested` | [`RewritesTest.noCallerVoidsAnEscrowThatProves`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [Dismissing a censor gave the next leader more time](censor-stretches-timeouts.md) | F | [`BoundsUnderFaultsTest.aCensorBuysTheNextLeaderNoTime`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [A cheap read waits behind a whole crowd of dear ones](cheap-reads-wait-behind-dear.md) | none | [`FloodTest.aCheapReadOvertakesACrowdOfDearOnesThatCameTogether`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java) |
| [The prover finds a proof that the checker refuses](checker-refuses-and.md) | N56 | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [Clients failed at a handover, called honest validators liars, and never moved to the new committee](clients-at-a-handover.md) | `clients/reads-die-at-handover`, `clients/slow-link-cannot-follow-handover`, `clients/java-follow-committee-freezes`, D | [`HandoverTest`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [Calls are certified as executed, and dropped while their contract's state waits for room](collector-drops-waiting-calls.md) | `ledger/write-dropped-while-run-waits`, the lead on `Exits.takeStranded` | [`CollectorTest.callsWaitForStateThatWaitsForRoom`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java), [`RationedHistoriesTest`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java) |
| [One heavy term stops the collector for everyone](collector-stuck.md) | `proofs/collector-stuck` | [`CollectorTest.aTermThatTakesACutsWholeShareToLoadStopsNoOne`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java) |
| [Keys that collide stop a contract from finding an entry](colliding-keys.md) | `programs/lane-blocked-by-colliding-keys` | [`RightPartyTest.messagesUnderAnotherKeyCrowdNoOneOut`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`RightPartyTest.whatRules4FiledIsFoundAndRemovedAfterTheSwitch`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [Events to chosen addresses freeze the API of every validator that has a follower](colliding-topics.md) | `guards/colliding-topics-stall-api` | [`SubjectTest`](../../network/validator/src/test/java/tollgate/validator/history/SubjectTest.java) |
| [`count` of an item depends on the order of `|`](count-beside-payment.md) | `break-programs/count-beside-payment-is-zero` | [the story `counted-items.txt`](../../calculus/machine/src/test/resources/scenarios/counted-items.txt) |
| [`count` of a stack in a collection is taken too early](count-of-item-too-early.md) | `programs/count-of-collected-stack` | [the story `counted-items.txt`](../../calculus/machine/src/test/resources/scenarios/counted-items.txt) |
| [One crash as a recovery ends leaves the network halted](crash-at-end-of-recovery.md) | `upkeep/crash-at-end-of-recovery-halts` | [`HandoverCrashTest.aLostDiskThatCrashesAsARecoveryEndsVotesInTheNextEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [Copies of a deployment that was crowded out add to its payer's load](crowded-copies-burden-payer.md) | the second lead under "Door" | [`AdmittedTest.oneThatCutAfterCutHasNoRoomForKeepsTryingAtNoCostToItsPayer`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java) |
| [A validator that finds its history damaged says that a payment never ran](damaged-history-denies-receipts.md) | `operator/damaged-newest-history-is-hidden`, `core/damage-answers-pruned` | [`DamagedHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java) |
| [A declined direct debit still writes the "paid" state](declined-debit-erases-debt.md) | `break-programs/declined-debit-erases-debt`, `break-heap/declined-debit-still-erases-debt`, `break-heap/declined-debit-drops-earlier-payment` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [Adding two validators to a devnet, as documented, stops it for good](devnet-growth-stalls.md) | `record/devnet-growth-stalls` | [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A direct debit that is used up duplicates the state, or drops it](direct-debit-state.md) | `programs/allowance-duplicates-state`, `programs/allowance-loses-state`, `programs/long-text-voids-state` | [`RewritesTest.stateBesideDirectDebitsIsNeverLostAndNeverDoubled`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the story `direct-debits.txt`](../../calculus/machine/src/test/resources/scenarios/direct-debits.txt), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [The door calls a deployment `invalid` that runs after a switch of rules](door-calls-invalid-what-can-run.md) | `commands/x1-invalid-then-runs`, X1 | [`SwitchingRulesTest.aProgramThatOnlyTheNewCheckerReadsIsTurnedAwayUntilTheSwitch`](../../tools/sim/src/test/java/tollgate/sim/stories/SwitchingRulesTest.java), [`AdmittedTest.aProgramOfAVersionThatNoReleaseKnowsYetIsNotCalledInvalid`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java) |
| [A stranger voids an escrow by a fixed key, a choice of literals, a sum or a set of Ints](doubts-too-trusting.md) | `break-programs/missing-value-voids-escrow`, `break-programs/sum-overflow-voids-state`, `break-programs/text-or-int-set-voids-escrow`, `break-heap/sentinel-or-minus-voids-escrow`, `break-heap/timer-contract-voids-escrow` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [The random programs were too tame to catch the halts, or a drift by identity hashes](drift-tests-too-small.md) | N64 | [`RandomProgramsTest`](../../ledger/state/src/test/java/tollgate/state/RandomProgramsTest.java) |
| [A dry run says `executed` of a deployment that can never run](dry-run-passes-what-cannot-run.md) | `guards/dry-run-passes-what-cannot-run` | [`HeavyRequestsTest.aDryRunRefusesWhatNoSignatureCouldMakeRun`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [A dry run carried the signatures, so whoever saw it could make the payment](dry-run-pays.md) | `clients/dry-run-pays` | [`OneValidatorsWordTest.aDryRunCarriesNoSignature`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A dry run shows tokens as held that the real run returns](dry-run-shows-false-hold.md) | `ledger/dry-run-shows-false-hold`, `ledger/N17-dry-run-opened-and-closed-purse`, N17 | [`DryRunTest`](../../ledger/state/src/test/java/tollgate/state/DryRunTest.java) |
| [`events --after 0` failed once anything had been pruned](events-after-0-pruned.md) | `clients/events-after-0-pruned` | [`EventsFromZeroTest`](../../tools/cli/src/test/java/tollgate/cli/user/EventsFromZeroTest.java) |
| [The explorer named false counterparties, and stated what it did not know](explorer-false-statements.md) | the explorer's faults 1 to 6 | [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts) |
| [After a failed sync, a restart trusts votes that never reached the disk](failed-sync-trusted.md) | N49, H | [`LogTest.whatAFailedSyncLeftInTheCacheIsNotTakenForDurable`](../../foundation/host/src/test/java/tollgate/host/LogTest.java), [`ThreadLoopTest.aDiskThatFailsAJobWhileTheLoopClosesIsReported`](../../network/node/src/test/java/tollgate/node/host/ThreadLoopTest.java) |
| [A payment that ran, or could still run, was said never to have run](false-never-ran.md) | `clients/n21-false-expired`, `commands/x1-invalid-then-runs`, N21, X1 | [`HandoverTest.thoseWhoHaveLeftCannotCallAPaymentExpired`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`OneValidatorsWordTest.whatLaterRulesMayTakeIsNotInvalid`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One validator's false pin bound a call to code that was not yet on the ledger](false-pin.md) | `commands/x13-false-pin`, X13 | [`OneValidatorsWordTest.aPinIsNotOneValidatorsToChoose`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A run that prints much loses faults from its receipts](faults-lost-from-receipts.md) | `ledger/faults-lost-from-receipts`, X16 | [`ToldFaultsTest`](../../ledger/state/src/test/java/tollgate/state/ToldFaultsTest.java) |
| [An epoch's first cut went through relays that might still be starting](first-cut-relayed.md) | G | [`FirstCutTest`](../../network/consensus/src/test/java/tollgate/consensus/FirstCutTest.java) |
| [A paid flood fills every validator's disk with receipts](flood-fills-disks.md) | N45 | [`ShelfTest.historyPastItsBudgetLeavesRoomOnTheDisk`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [`receipt` exited 0 for a refused payment of which only a follow-up was kept](follow-up-taken-for-outcome.md) | `core/pruned-refusal-exits-0` | [`UserCommandsTest.aFollowUpIsNotTakenForTheOutcome`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java) |
| [After a fork, the chosen branch cannot go on if the other reached higher views](fork-runbook-never-resumes.md) | `operator/fork-runbook-never-resumes` | [`ForkTest.theBranchThatOperatorsChooseGoesOnThoughTheOtherWentFurther`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java) |
| [Formatting keys that have voted starts a second history](format-starts-second-history.md) | `upkeep/format-starts-second-history` | [`FoundingCommandsTest.aHostKeepsItsOperatorsSettingsAndNeverFormatsAKeyThatHasVoted`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`VoteMarkTest.aVoteInAnyEpochOfThisNetworkShows`](../../network/node/src/test/java/tollgate/node/config/VoteMarkTest.java) |
| [A full ledger refuses a payment to a purse whose tokens are all held](full-ledger-refuses-open-purse.md) | `ledger/full-ledger-refuses-existing-purse` | [`DepositTest.aFullLedgerPaysAPurseWhoseTokensAreAllHeld`](../../ledger/state/src/test/java/tollgate/state/DepositTest.java) |
| [Validators give up a gap while its only holder is away, and certified receipts are then lost](gap-given-up.md) | `operator/gap-given-up-receipts-lost`, `record/gap-given-up-while-holder-is-down` | [`BackfillTest.peersThatAreFillingOrReplayingDoNotSpeakForOneThatIsAway`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.whatAQuorumHasPrunedIsGivenUpAndAskedForAgainWhenAPeerReturns`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [A crash as an epoch ends leaves the next committee with no state, for good](handover-crash-loses-state.md) | `record/handover-crash-loses-state`, `operator/damage-at-handover-strands-validator` | [`HandoverCrashTest.thoseWhoStayHaveTheLastStateThoughAllCrashAndTheLeaverNeverReturns`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [Each handover leaves the state's files open](handover-leaks-files.md) | `operator/handover-leaks-state-files` | [`DataFolderTest.closingItClosesTheStoresFiles`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [After enough changes of committee, every validator halts for good](handovers-outgrow-their-file.md) | `operator/handovers-outgrow-their-file` | [`NetworkFileTest.aFileWithAllTheHandoversThatThereIsRoomForCanBeRead`](../../network/schema/src/test/java/tollgate/schema/NetworkFileTest.java) |
| [Reading stored terms back runs a validator out of heap, or stops it for seconds](heavy-terms-fill-heap.md) | `ledger/nested-quotes-kill-network`, `proofs/nested-quotes-fill-heap`, `proofs/open-names-fill-heap`, `proofs/state-page-fills-heap`, `programs/state-query-kills-a-validator`, `proofs/quote-reload-stalls` | [`HeavyTermsTest`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java), [`MergeLoadsTest`](../../ledger/state/src/test/java/tollgate/state/MergeLoadsTest.java) |
| [One read's timer ends the wait of later reads for a full certificate](held-reads-released-early.md) | a lead on promise H17 | [`ShortReceiptsTest.eachReadWaitsItsOwnSecondForTheFullCertificate`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java) |
| [One lying or stale validator could repeat or hide receipts in a history or stream](history-on-one-word.md) | `clients/events-replayed`, `clients/cursor-poisoned`, `clients/events-stuck-on-stale`, `clients/events-hang-on-paused`, `clients/ts-stream-stuck-on-large-receipt`, `clients/history-hole-on-stale`, `clients/events-replays-from-stale`, `operator/left-validator-hides-history` | [`HistoryTest`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A purse's list of holdings could leave places out in silence](holdings-incomplete.md) | N18 | [`HoldingsTest`](../../clients/java/src/test/java/tollgate/client/HoldingsTest.java) |
| [`host start` drops an operator's settings, pins old ports, and reports a dead validator as started](host-start-settings.md) | `upkeep/host-start-discards-settings`, `operator/host-keeps-old-ports`, `operator/host-start-false-success`, `break-saved/host-start-drops-edited-listen` | [`FoundingCommandsTest.aHostKeepsItsOperatorsSettingsAndNeverFormatsAKeyThatHasVoted`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`FoundingCommandsTest.aHostDoesNotTakeAnotherProcessAtItsPortForItsValidator`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java) |
| [In a private join, `caller()` is whoever called first](join-names-earlier-caller.md) | `programs/join-names-an-earlier-caller` | [`RewritesTest.whoeverCalledIsTheCallerAtTheEndOfAnyChain`](../../calculus/machine/src/test/java/tollgate/machine/RewritesTest.java), [the story `stated-callers.txt`](../../calculus/machine/src/test/resources/scenarios/stated-callers.txt) |
| [A joint purse's call to a contract that checks its caller and emits halts every validator](joint-caller-halts.md) | `proofs/caller-check-halts`, `ledger/joint-caller-halts-network` | [`PublishingTest`](../../calculus/machine/src/test/java/tollgate/machine/PublishingTest.java) |
| [Batches of empty entries stall a validator, and then end it](junk-batches.md) | `guards/junk-batches-out-of-memory` | [`ReservationTest.leavingBuysNoMoreOfTheDoorsTime`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`CrossingTest`](../../network/api/src/test/java/tollgate/api/CrossingTest.java) |
| [A large answer ends a validator, freezes its API, or is never sent](large-answers.md) | `guards/batch-answer-out-of-memory`, `guards/large-json-answer-dropped`, `guards/large-receipt-reads-freeze-api`, the lead on JSON `/v1/cuts` | [`HeavyRequestsTest.aBatchOfCopiesOfALargeReceiptGetsAnAnswerForEach`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java), [`HeavyRequestsTest.receiptsWhoseJsonExceedsEveryBufferComeInAPageInAStreamAndWithTheirCuts`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java), [`ReservationTest.answersAreMadeInTurnAndNotForThoseWhoHaveLeft`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java) |
| [A call with over 768 KiB of imports is never judged beside other traffic](large-imports-starved.md) | `core/large-imports-starved` | [`IntakeTest.aCallWhoseImportsOutweighACutStillRunsBesideOthers`](../../ledger/state/src/test/java/tollgate/state/IntakeTest.java) |
| [A lost disk never comes back once the state is over 1 GiB for each peer](large-state-never-fetched.md) | `storage/large-state-never-fetched` | [`PeersTest.aPeerIsServedHoweverMuchItHasHad`](../../network/validator/src/test/java/tollgate/validator/peers/PeersTest.java), [`SlowFetchTest.aFetchThatEveryServerInterruptsKeepsWhatItHasGot`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java), [`DiskTest.aLoaderGoesOnFromTheChunksOfUnfinishedOnes`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java) |
| [A leader that was 1 s late in everything was not replaced](late-leader-kept.md) | N63 | [`BoundsUnderFaultsTest.aLeaderThatIsLateInEverythingIsReplaced`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) |
| [One liar and two slow validators make a history seem empty, or replay an old payment](liar-and-slow-link-empty-history.md) | `break-clients/liar-and-slow-link-empty-history` | [`HistoryTest.oneLiarAndTwoSlowValidatorsDoNotEndAHistory`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), and in [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [Followers of `/v1/live` take the API's whole thread](live-streams.md) | `guards/live-streams-saturate-api` | [`HeavyRequestsTest.followersOfCutsShareEachEvent`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [`load` fails if no validator answers in its first three seconds](load-gives-up-at-start.md) | none; seen once in CI | [`OpeningsTest`](../../tools/load/src/test/java/tollgate/load/drive/OpeningsTest.java) |
| [A call that pins an ended deployment with a long window waits 30 s, and gets the wrong refusal](long-window-pin-never-ends.md) | `ledger/long-window-pin-never-ends` | [`LongWindowTest.aCallThatPinsOneWhichHasEndedIsRefusedAtOnce`](../../ledger/state/src/test/java/tollgate/state/LongWindowTest.java) |
| [The manual contradicted itself](manual-contradicts-itself.md) | X2, X3, X4, X5, X6, X7, X8, X9, X10, X11, X12, X14, X15, X17, X18 | none: it is prose |
| [A validator that misses a handover hangs unless it can reach its peers' APIs](missed-handover-needs-api.md) | N54 | [`MissedHandoverTest`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java) |
| [After any handover, edited addresses in the network file are ignored in silence](move-ignored-after-handover.md) | `operator/move-ignored-after-handover` | [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A fault in a body that ends in `Nil` can retire the program](nil-retires-a-program.md) | the lead on `Proc.NIL` | [`CollectorTest.aFaultInABodyThatEndsInNilRetiresNothing`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java) |
| [The advised look-up denied a payment that had run or would run](no-receipt-advice.md) | `clients/no-receipt-advice`, `clients/receipt-denied-by-cut-off`, `commands/wait-exits-0-running` | [`UserCommandsTest.aPaymentWithNoReceiptIsNotDeniedAndCanBeSettled`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.aLongRunIsNotPassedOffAsOverOrAsItsLastCut`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`HistoryTest.staleValidatorsDoNotDenyAReceipt`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`OneValidatorsWordTest.aLedgerWhoseTimeLagsIsWaitedFor`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java) |
| [A long run acts at the time when it began, on what it learnt later](old-now.md) | `programs/sealed-auction-late-bid`, `programs/known-N58-countdown-runs-out`, N58 | [`RightPartyTest.aRunThatIsCarriedIsToldThePresent`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [One bad bit makes an archive delete 16 MiB of whole receipts](one-bit-deletes-a-volume.md) | `operator/one-bit-deletes-archived-receipts` | [`ShelfTest.aFlippedBitCostsAtMostItsOwnHeight`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java), [`ShelfTest.anArchiveKeepsWhatLiesBeyondDamageThatItFindsAsItOpens`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [With `--validator`, a contract cannot be called once its first receipt is pruned](one-validator-old-name.md) | `break-clients/one-validator-old-name` | [`OldNameTest`](../../tools/cli/src/test/java/tollgate/cli/user/OldNameTest.java) |
| [One validator, or many reads, could freeze a client or fill its heap](one-validator-stops-a-client.md) | `clients/admitted-flood`, `clients/java-large-frame-exhausts-heap`, `clients/java-dns-freezes-client`, `clients/java-reads-starve-payments`, `clients/java-close-hangs`, N52 | [`EndpointTest`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java), [`OneValidatorsWordTest.aFloodOfAnswersIsAFalseAnswer`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`SubmitTest.readsThatWaitLeaveRoomForPayments`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`SubmitTest.whatIsAskedOfAClosingClientEndsToo`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`PeerTest`](../../clients/java/src/test/java/tollgate/client/PeerTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A stranger could lock an `--only-program` purse for 2 tokens](only-program-locked.md) | `commands/only-program-locked` | [`SignedAsShownTest.aPurseIsNotBoundToAProgramThatAStrangerCanStop`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java) |
| [Empty programs that declare a few open names hold up everyone who declares one](open-names-queue-stalls.md) | `break-heap/open-names-queue-stalls` | [`MergeLoadsTest`](../../ledger/state/src/test/java/tollgate/state/MergeLoadsTest.java) |
| [A fifth of the open runs that are allowed fill the heap](open-runs-fill-heap.md) | `ledger/open-runs-fill-heap` | [`OpenRunsTest`](../../calculus/machine/src/test/java/tollgate/machine/state/OpenRunsTest.java), for the deposits. The receipts have only the find's script |
| [A stranger passes `caller() == deployer()` through a send on the program's own name](own-name-speaks-for-deployer.md) | `programs/own-published-name-speaks-for-deployer` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.anUpgradeDoesNotCallItsOwnProgramAsTheDeployerForAStranger`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [A look-up leaves out follow-ups in silence, or calls a part of a run whole](partial-look-ups.md) | `storage/filling-hides-follow-ups`, `clients/verify-part-of-run` (the API) | [`WholeHistoryTest.aLookUpSaysWhenFollowUpsMayBeMissing`](../../tools/sim/src/test/java/tollgate/sim/stories/WholeHistoryTest.java), [`HeavyRequestsTest.aRunThatGoesOnIsNotShownAsWhole`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [The status shows a paused validator as up](paused-peer-shown-as-up.md) | N53 | [`MeshTest.aPausedPeerIsFoundSilentThoughItsLinkStays`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java) |
| [A stranger at the peer port, or one member, can take a validator's whole loop](peers-burn-the-loop.md) | N46, N47 | [`MeshTest.aMemberGetsNoMoreThanItsShareOfTheLoop`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java), [`ThrottleTest`](../../network/node/src/test/java/tollgate/node/link/ThrottleTest.java) |
| [A deployment that has run is `pending` for days once its receipt is pruned](pending-after-pruning.md) | `storage/pruned-long-window-pending` | [`AdmittedTest.aJudgedIdThatHasOutlivedItsReceiptIsNotCalledPending`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java) |
| [A change that was pending at a disaster wins over the recovery, which then shows nowhere](pending-change-hides-recovery.md) | `upkeep/pending-change-hides-recovery` | [`HandoverCrashTest.aChangeThatWasOnlyProposedAtTheDisasterGivesWayToTheRecovery`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java), [`HandoverCrashTest.afterAChangeThatWasFinalAtTheDisasterTheNextEpochIsRecovered`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java) |
| [A pool pays one saver in another's tokens, and then refunds him too](pool-refunds-wrong-saver.md) | `programs/pool-refunds-wrong-saver`, `programs/known-N7-pool-passed-whole`, N7 | [the story `pool-interest.txt`](../../calculus/machine/src/test/resources/scenarios/pool-interest.txt), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.aPoolGoesWholeOnlyToAProgramThatCannotSplitIt`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.anUpgradeDoesNotLeaveAPieceOfAKeptPoolToGoHome`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [Past column 4,095, a direct debit takes from another party's purse](positions-as-identities.md) | `programs/long-line-draws-wrong-purse` | [`MeaningTest.aSourceOnOneLongLineIsTheSameProgram`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [A client's read that throws, or that meets a damaged page, ends the validator](read-ends-process.md) | A | [`FailingReadsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/FailingReadsTest.java) |
| [Asking where a purse's tokens are brought a shelved run back, and made the validator drift](read-unshelves-run.md) | none | [`HoldingsTest`](../../calculus/machine/src/test/java/tollgate/machine/HoldingsTest.java) |
| [A caller who only reads is left holding the deposit for another's state](reader-pays-for-state.md) | `ledger/reader-pays-for-state` | [`DepositTest.aReaderWhoseRunSpansCutsLeavesTheStateItsDepositors`](../../ledger/state/src/test/java/tollgate/state/DepositTest.java) |
| [A contract's state, a dry run and a purse's holdings were one validator's word](reads-without-proof.md) | N20 | [`OneValidatorsWordTest.aContractsStateIsNotOneValidatorsToChoose`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [A validator says `ready` with damaged state, and after a fetch never looks](ready-with-damaged-state.md) | `storage/scrub-abandoned-after-fetch`, B, N25 | [`StateOnDiskTest.aSlowDiskIsNotCalledReadyWithDamageInItWhetherItReplaysOrFetches`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java) |
| [`committee recover` takes a wiped or restored disk for a survivor, and the recovery hangs](recover-accepts-lost-disk.md) | `upkeep/recover-accepts-wiped-survivor`, `break-saved/recover-accepts-restarted-wiped-survivor` | [`RunbooksTest.recoverTakesNeitherALostDiskNorAnOldOneForASurvivor`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A recovery during the upgrade from 0.3.0 makes no handover for three days](recovery-under-rules-3.md) | `operator/recovery-under-rules-3-leaves-no-trace` | [`SwitchingRulesTest.aRecoveryWaitsForNoAbsentValidatorToGetTheRulesThatItsHandoverNeeds`](../../tools/sim/src/test/java/tollgate/sim/stories/SwitchingRulesTest.java) |
| [A healthy validator runs out of heap at every start](restart-out-of-heap.md) | `storage/restart-out-of-heap` | [`DiskTest.readingAllRecordsOfAKindLeavesTheCacheWithinItsLimit`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java) |
| [Restored backups vote twice, and fork history](restored-backups-fork.md) | N10, `break-saved/chmod-stops-resume`, `break-saved/old-backup-not-noticed`, `break-saved/recovery-stalls-on-moved-disk` | [`RecoveryTest.disksThatAreKnownToBeCopiesNeverOutwaitThePeerThatKnowsBetter`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java), [`DataFolderTest.onlyARestoredFolderIsACopyAndOnlyUntilItIsTrusted`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java) |
| [A key file that is not valid JSON puts its secret in the log](seed-in-log.md) | `operator/seed-in-log` | [`JsonTest.aComplaintDoesNotQuoteASecret`](../../network/schema/src/test/java/tollgate/schema/JsonTest.java) |
| [A send is left out for its toll, and the rest of the deal goes on](send-left-out.md) | `programs/known-N14-N65-send-left-out`, N14, N65 | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [`genesis` reads `1000,000` as 1,000 tokens, against `--decimal-mark .`](sheet-ignores-decimal-mark.md) | `operator/sheet-ignores-decimal-mark` | [`BalanceSheetTest.aNumberThatContradictsTheDecimalMarkOrNeedsItIsRefused`](../../network/node/src/test/java/tollgate/node/genesis/BalanceSheetTest.java) |
| [A third of the validators' keys could forge the receipt that clients took by default](short-receipt-by-default.md) | N11, N12 | [`OneValidatorsWordTest.theFullFormIsTheDefault`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts) |
| [`sign` showed different payments alike, vouched for false signatures, and lost true ones](sign-misleads.md) | `clients/sign-hides`, `commands/sign-unchecked`, `commands/sign-race` | [`SignedAsShownTest`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts) |
| [One slow clock stopped the ledger's time when its vote was needed, and payments failed](slow-clock-holds-time.md) | `timing/N42-slow-clock`, N42 | [`SlowClockTest.aSlowClockWhoseVoteIsNeededHoldsNothingBack`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java) |
| [A slow head is not dropped after 20 s, and `HEAD` on a stream never ends](slow-head.md) | `guards/slow-head-outlasts-20-s`, the lead on `HEAD` | [`ReservationTest.aRequestsTimeRunsFromItsFirstByte`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`HeavyRequestsTest.theHeadOfAStreamEnds`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [Links of 2 s each way gave no receipts, though 10 s is allowed](slow-links-stall.md) | `timing/N43-slow-links`, N43 | [`SlowLinksTest.receiptsComeWithinTwentyJourneysAndKeepComing`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java) |
| [With a small history budget, a validator fetches and prunes one height without end](small-budget-never-ready.md) | `upkeep/small-budget-never-ready` | [`BackfillTest.aHeightThatIsPrunedAsSoonAsItIsFetchedIsNotFetchedAgain`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java) |
| [A URL in the source makes an escrow pay a stranger](source-text-decides-caller.md) | `programs/url-in-source-pays-stranger`, N9 | [`SourceTest.aUrlInTheSourceChangesNothing`](../../calculus/machine/src/test/java/tollgate/machine/SourceTest.java), [`RightPartyTest.noProgramStartsWhoseMeaningRestsOnItsSource`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java) |
| [A validator that lacks the newest heights answers as if nothing were missing](stale-answers-pass-for-whole.md) | `operator/left-validator-hides-history`, `core/stale-page-skips-receipts`, `clients/history-hole-on-stale`, `clients/receipt-denied-by-cut-off`, `clients/events-replays-from-stale` | [`WholeHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/WholeHistoryTest.java), [`ApiTest.aStaleValidatorDoesNotSayWhatHeightIsNow`](../../network/api/src/test/java/tollgate/api/ApiTest.java) |
| [A channel that holds messages is listed as empty](state-channel-empty.md) | `commands/state-channel-empty`, `clients/state-channel-late-name` | [`ContentsTest`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java) |
| [A large state uses up the process's file descriptors](state-log-uses-up-descriptors.md) | none; a lead from reading | [`StateLogTest`](../../network/validator/src/test/java/tollgate/validator/snapshot/StateLogTest.java) |
| [`devnet down` and `host stop` can return while the data folder is still locked](stop-returns-too-soon.md) | none; a test that failed once | [`RunbooksTest.recoverTakesNeitherALostDiskNorAnOldOneForASurvivor`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java) |
| [A follower's cursor jumps over the receipts just under a damaged file](stranded-heights-skipped.md) | `core/damaged-file-stream-skips-receipts` | [`ShelfTest.heightsWhoseCertificateLiesInAGapArePartOfIt`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java) |
| [Strangers make an accepted run fault as `no-room`](strangers-cause-no-room.md) | `ledger/N1-strangers-cause-no-room`, N1 | [`CreditTest.howeverManyRunsWaitForRoomNoneFaultsAndOthersAreServed`](../../ledger/state/src/test/java/tollgate/state/CreditTest.java), [`RationedHistoriesTest`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java) |
| [`committee submit` reports a failure for a change that has just taken effect](submit-denies-its-own-change.md) | none; seen while rerunning `record/handover-crash-loses-state` | [`MissedHandoverTest.aChangeThatTakesEffectWhileItIsBeingSubmittedHasNotFailed`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java) |
| [A third of the keys can stop every validator for good with a short certificate](third-of-keys-stops-network.md) | N12 | [`ShortReceiptsTest.aFullCertificateThatContradictsAShortOneStopsOnlyWhoeverServedIt`](../../tools/sim/src/test/java/tollgate/sim/stories/ShortReceiptsTest.java) |
| [After trouble had ended, a paused leader still cost 3 to 8 s](timeouts-stay-stretched.md) | `core/timeouts-stay-stretched` | [`SlowLinksTest.onceLinksAreQuickAgainAPausedLeaderIsReplacedWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java), [`SlowLinksTest.soItIsOnceCutsAreNoLongerLost`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java) |
| [TLS buffers lie outside the API's limits, and use up direct memory](tls-buffers.md) | `guards/tls-slow-readers-exhaust-direct-memory`, N48 | [`ReservationTest.halfSentTlsRecordsCountAndADroppedConnectionClosesAtOnce`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java) |
| [A program that a later checker accepts would split a network that still runs rules 4](too-new-program-splits-rules-4.md) | C | [`OtherRulesTest.soItIsUnderLaterRulesThatKnowOnlyTheOlderVersion`](../../ledger/rules3/src/test/java/tollgate/rules3/OtherRulesTest.java) |
| [A key that runs in two places goes on voting](twins-go-on-voting.md) | N51 | [`RecoveryTest.aTwinStopsVotingUntilTheOtherHasGone`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java), [`HostileTest.aTwinIsKnownByItsVoteInACertificate`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java) |
| [Two payers' stacks in one join pass for one party's](two-payers-are-a-pool.md) | `break-heap/join-of-two-payers-is-no-pool` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [Some nodes of a program cost no ticks, or far too few, so one run makes everyone wait](unmetered-nodes.md) | `proofs/empty-new-is-free`, `proofs/overweight-quote-undercharged` | [`TicksTest`](../../calculus/machine/src/test/java/tollgate/machine/TicksTest.java) |
| [After an upgrade, one bad call empties the contract](upgrade-loses-the-pot.md) | `programs/upgrade-loses-the-pot` | [`RightPartyTest.aFaultInAnUpgradePutsBackWhatAnEarlierVersionLeft`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`MeaningTest.anUpgradeIsCheckedForFaultsWithTheSortsOfTheFirstVersion`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java) |
| [In an upgrade, anyone passes a test of the caller](upgrade-wrong-caller.md) | `programs/upgrade-wrong-caller` | [the story `stated-callers.txt`](../../calculus/machine/src/test/resources/scenarios/stated-callers.txt) |
| [`verify` passed fields that it had not checked, and a part of a run as the whole](verify-vouches-for-more.md) | `commands/verify-exact-forged`, `clients/verify-part-of-run` | [`UserCommandsTest.noFieldThatAReaderPrefersCanBeAddedToASavedReceipt`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.aLongRunIsNotPassedOffAsOverOrAsItsLastCut`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java) |
| [Reads that wait fill the heap, and shut out other readers](waiting-reads.md) | `guards/waiting-reads-out-of-memory`, `guards/abandoned-min-height-blocks-reads` | [`ReservationTest.aBodyCountsForAsLongAsItsRequestWaits`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`HeavyRequestsTest.readsThatWaitForAFarHeightShutNoOneOut`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java) |
| [A worker that only the owner may start takes every stranger for the owner](worker-trusts-all.md) | `break-programs/owner-started-worker-trusts-all` | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
| [A start can refuse a good vote log](zeros-pass-for-a-record.md) | N50 | [`LogTest.reservedZerosAreNoRecordAtAnyPosition`](../../foundation/host/src/test/java/tollgate/host/LogTest.java) |

## Not a bug

| Bug | Ids | Test |
|---|---|---|
| [`bench ledger` counts 174 `no-contract` faults](bench-no-contract.md) | N67 | none needed |
| [A joint purse that pays the fuel is taken for the caller](joint-purse-as-caller.md) | N59 | [`CompanyTest`](../../tools/load/src/test/java/tollgate/load/examples/CompanyTest.java) |
| [With a third of the disks lost, the network halts until its operators recover it](lost-third-halts.md) | N36 | [`ChangingCommitteeTest.aWipedDiskDoesNotWinBackItsVoteByChangingEpoch`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), [`ChangingCommitteeTest.aRecoveryLosesNoReceiptThoughOnlyOneSurvivorSawTheLast`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java) |
| [The witness reported that a minority had finalized](minority-check-misfired.md) | N62 | [`AgreementTest.neitherHalfOfAnEvenSplitFinalizes`](../../network/consensus/src/test/java/tollgate/consensus/AgreementTest.java) |
| [A draw under a contract is refused without a total](pull-payment-needs-a-total.md) | N68 | [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt) |
