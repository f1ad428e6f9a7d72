# In a full ledger, a call that rewrote an old row aborted

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`GrowingServicesTest.norACallThatRewritesOne`](../../ledger/state/src/test/java/tollgate/state/GrowingServicesTest.java), and the one after it

**Seen.** An upgrade added a column of 400 bytes. A stranger filled the ledger, and a call that only changed an old row's price aborted as `no-room`.

**Cause.** A row's deposit is for its type's greatest size. Any write of an old row took the wider deposit, though it stored nothing more.

**Fix (rules 8).** When the ledger has less room than the call declares, the row stays on the deposit that it has, if what it really holds fits that. Blank columns at its end are not stored, so whatever the earlier code could write always fits. The row notes how many columns were paid for, and refunds just that. The next write with room to spare widens it.

**What cannot be fixed.** A call that puts more bytes in a row than were ever paid for is adding to the ledger, like one that adds a row, and a full ledger cannot take it. Only room reserved at the upgrade, for every old row, could promise otherwise. If that were free, a million rows of one unit could be widened to 17 and take 4 GB for nothing. Nor can it be paid for: `upgrade` has a signed, fixed cost in every live service.
