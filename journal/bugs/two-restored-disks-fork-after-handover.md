# Near a handover, two restored disks of four fork history with no `resume`

- Ids: `storage/two-restored-disks-fork-after-handover`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** Change the committee. Just after the handover, cut validator 3 off, and back up 1 and 2. Make a payment. Kill 0, 1 and 2, restore 1 and 2 with `rsync -c`, and start them while their clocks are within 10 s of the handover. Heal 3.

**Expected.** They log `WAITING` for validator 0.

**Seen.** They vote at once. With 3 they certify another checkpoint at the payment's height, and 3 answers that payment with 404: "has every receipt so far".

It takes a quick restore, or a machine whose clock goes back with its image.

**Cause** in 0.6.0 (read; the control bears it out). `network/consensus/src/main/java/tollgate/consensus/Recovery.java:297` skips `DiskTrust` if `hasEpochJustBegun()`, which reads only the wall clock (line 311). So any newly started process trusts its disk on a bare quorum's answers. That shortcut belongs to the old wait of 10 s. Neither the runbook's three conditions nor journal/trusting-a-disk.md has it.
