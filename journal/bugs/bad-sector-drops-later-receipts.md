# One bad sector, found at a start, makes an archive drop every later receipt in that file

- Ids: `storage/bad-sector-drops-later-receipts`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ShelfTest.aZeroedSectorThatIsFoundAtAStartCostsOnlyTheHeightsInIt`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**Steps.** Four validators, of which one is an archive. Make a payment and 3 MB of history, and let the others prune it. Stop the archive, zero 512 bytes near the start of `history-v1-….open`, and start it.

**Expected.** A gap of the two heights in that sector.

**Seen.** It is `ready` with a gap from height 2 to 75, which is all that peers had pruned. The payment, whose bytes are whole, gets 404. No command reads `damaged-history-…`, and other validators delete the file.

**Cause** in 0.6.0 (read; the control bears it out). `network/validator/src/main/java/tollgate/validator/history/Shelf.java:84` salvages an open file with no index. `Wreck.java:83` then follows frame lengths alone, and a zeroed length leads to the end of the file. Up to 16 MiB go. The journal admits this only for the last 1 MiB, and the test flips a bit that is in no header.

Open files hold old receipts too: the one that filled a gap stays open until another gap comes (`Shelf.java:223`).

**Fix.** Damage no longer takes what follows it. What is found past it counts only if it matches a certified hash.

**Cost.** Salvage checks up to 512 certificates of a damaged file, and then one in 32 heights.
