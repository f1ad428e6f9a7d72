# While liars keep the queue long, a large honest block may never fit a cut

- Ids: none
- Status: open
- Found by: a model that did not write the code, by reading. It was not reproduced
- Test: none

**Cause.** With 300 lanes, `Allowance` gives each a share of 27 KiB, and `OwnLane` makes blocks of up to 704 KiB. The lane waits, and the leader is excused.

**Proposed fix.** None yet.
