# `historyCeilingMiB` was accepted and did nothing

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`RetentionMarkTest.theCeilingOfAnEarlierReleaseIsRefusedWithWhatToDo`](../../network/node/src/test/java/tollgate/node/config/RetentionMarkTest.java)

**Cause.** The ceiling [broke the promised hour](receipts-pruned-within-the-hour.md), and was removed. Its setting stayed so that old configs would start. An operator who had sized a disk by it was not told.

**Fix.** A config that has it is refused, with what to do. To honour it would break the hour again.
Nothing needs migrating: 0.6.0 kept it only in `config.json`, and only if the operator had written it there.

**Cost.** Such an operator must delete one line before upgrading.
