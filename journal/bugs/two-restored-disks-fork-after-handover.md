# Near a handover, two restored disks of four fork history with no `resume`

- Ids: `storage/two-restored-disks-fork-after-handover`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`RestoredDisksTest.imagesFromJustAfterAHandoverWaitAsAnyOthers`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`RestoredDisksTest.soDoImagesWhoseOnlyWitnessHasJustJoined`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Steps.** Change the committee. Just after the handover, cut validator 3 off, and back up 1 and 2. Make a payment. Kill 0, 1 and 2, restore 1 and 2 with `rsync -c`, and start them while their clocks are within 10 s of the handover. Heal 3.

**Expected.** They log `WAITING` for validator 0.

**Seen.** They vote at once. With 3 they certify another checkpoint at the payment's height, and 3 answers that payment with 404: "has every receipt so far".

It takes a quick restore, or a machine whose clock goes back with its image.

**Cause** in 0.6.0 (read; the control bears it out). `network/consensus/src/main/java/tollgate/consensus/Recovery.java:297` skips `DiskTrust` if `hasEpochJustBegun()`, which reads only the wall clock (line 311). So any newly started process trusts its disk on a bare quorum's answers. That shortcut belongs to the old wait of 10 s. Neither the runbook's three conditions nor journal/trusting-a-disk.md has it.

**Fix.** The shortcut is gone, and no clock has a say in trusting a disk. Before an epoch's first cut, only a process that would be trusted after a wait skips that wait.

**Cost.** A restart of most validators in the 10 s after a handover now waits for absent members or `resume`, as at any other time. That includes a joiner that has not been started.

**What failed.** Keeping the shortcut where only joiners are silent. Every old test passed, but the same fork remains with a joiner as the witness that dies.
Three validators that lost power before the joiner started have the same disks and messages as two restored ones and one that was away, after the joiner voted and died. No rule can go on in the first case and wait in the second.
`ChangingCommitteeTest.aPowerCutEverywhereAtAnyMomentOfAChangeLosesNothing` and `HandoverCrashTest.crashesAllThroughAChangeLoseNothing` demanded the first. They now start the joiner once the handover exists, with the same seeds, faults and audit. `ChangingCommitteeTest.anOldDiskThatRepeatsAHandoverIsNotReadyAtOnce` restarted three of four beside a silent one, and now resumes them.
