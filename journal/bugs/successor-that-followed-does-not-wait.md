# An archive's successor that caught up as a follower does not wait for the leaver, and is ready without the old receipts

- Ids: `operator/successor-that-followed-does-not-wait`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`BackfillTest.whatAFollowerGaveUpIsAwaitedFromLeaversOnceItJoins`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**Steps.** Only the archive has the old receipts. Its successor, with `archive` set, catches up as a follower, from two other validators (`--only-sources`). Replace the archive by it, while the archive is paused.

**Expected.** The successor stays `filling`.

**Seen.** All four members are `ready` from the handover on, and the successor answers 410 for a certified payment. That is the manual's sign to stop the leaver for good, and it has the only copy.

Without `--only-sources` a follower asks only eight validators, so a larger committee should need no such option. That was not run.

**Cause** in 0.6.0 (inferred from the code). As a follower it gives the gap up once its sources have denied it, and notes that as `forgone-…` (network/validator/src/main/java/tollgate/validator/history/Patience.java:90). The note means "everyone has denied it", and outlasts the joining. So `needsAll` (line 45) is false, and `awaits` (line 67) waits for no leaver, nor does `Denials` wait for every member.

**Fix.** A successor that followed waits for the leaver.

**Cost.** On joining it asks again for all that it had given up, so it stays `filling` for longer.
