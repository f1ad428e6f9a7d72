# An archive did not read its newest file of cuts again after damage, until newer cuts came

- Ids: none
- Status: fixed
- Found by: a model developer, with tests that damage each sector and overlay backups
- Test: [`CutLogFaultsTest`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java)

**Seen.** One bad sector in the newest file hid all 30 of its cuts. Two backups laid over each other hid 18. The bytes stayed on the disk, but an archive of a network that had ended would never have served them.

**Cause.** Files that were set aside were read only to fill gaps, and nothing above the highest file is a gap.

**Fix.** Each run reads them once, and what lies above the top is added there.

**Cost.** Each start reads any `damaged-feed-…` files, in the background.
