# An archive says `ready` while it is still fetching its deployments

- Ids: `followers/archive-ready-without-its-cuts`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LastCopyTest.anArchiveIsReadyOnceItHasItsCutsOrTheirHolderStaysAway`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Steps.** The committee has changed once. Start a new archive whose source is the old one, 200 ms away. Pause the old one once, for 7 s. Wait for `/v1/ready` on both, and take the old one down.

**Expected.** 503 while a running source still has cuts that it lacks, as for receipts.

**Seen.** 200, with cuts 257 to 1,019 missing. Whoever now wipes the old archive loses those deployments for good, and `replay` fails. Cuts come 32 to a request and receipts 512, so this time grows with the history. Only `/v1/status` shows the lack.

**Cause** in 0.6.0 (by reading). Under network/validator/src/main/java/tollgate/validator, Keeper.java:95 and ValidatorStatus.java:65 consider receipts and state, but not `cutGaps`.

The early skip is a second mistake. Once a later handover is known, epoch/Succession.java:308 moves on after 3 idle seconds, and network/node/src/main/java/tollgate/node/EpochWatch.java:112 exempts only `everyCut`, and not archives.

**Fix.** An archive is `filling` while a source may have cuts that it lacks.

**Cost.** One with a gap is unready for up to 30 s for a silent source, and ten minutes for one that has answered.
