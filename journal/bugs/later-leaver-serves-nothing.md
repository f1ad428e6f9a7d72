# An archive that was removed two changes after its own epoch serves nothing

- Ids: `ops5/archive-away-two-changes-serves-nothing`
- Status: fixed
- Found by: a model tester
- Test: [`ChangingCommitteeTest.oneThatWasRemovedTwoChangesLaterServesItsHeightsAndDeniesNoReceipt`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java)

**How it showed.** The only archive was down while one change added its successor and another removed it. Back with its whole disk, it answered 503 to `/v1/cuts`. After ten minutes the successor gave up the oldest receipts and said `ready`. A backup from before an earlier change did the same.

**Cause.** A validator moves on only if the newest committee has its key, but it judged whether it had left by the handover of its own epoch, which still listed it. So it neither moved on nor opened its history.

**Fix.** `EpochWatch` tells the validator of the newest verified committee. One that is not in it serves its heights as any leaver does, and on an empty folder denies none. The story's rig stands in for `EpochWatch`, so only the tester's script covers that one call.

**Not done.** It is not made `stale` for this. A stale validator is believed about what it lacks, and this one has missed whole epochs as a member. So it may stay `catching-up` and refuse look-ups by id, which its successor answers.
