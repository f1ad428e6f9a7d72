# A leader can censor and not be deposed, by raising doubt about the last cut

- Ids: none
- Status: open
- Found by: a model that did not write the code, by reading. It was not reproduced
- Test: none

**Cause.** It adds a junk block that looks like an epoch's end to each cut. `Unrun` is then in doubt, `Lanes` excuses the leader, and the clocks for skips and objections start again. Such junk from any lane may also empty the next cuts.

**Proposed fix.** `mayHoldBack` should ignore that doubt.
