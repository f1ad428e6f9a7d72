# Damage in an archive's cuts was only logged, or cost whole cuts too

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`DamagedCutsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedCutsTest.java)

**Seen.** With one bad bit in a chunk, a replay stopped there for good, while the archive showed no gap and its twin had the cuts. Damage that no one read was never found.
A bad bit in the open file cut off all that followed at the next start, and a read error then deleted the file. A bad directory hid a whole file.

**Cause.** Gaps were found only from directories, and an open file's first bad frame was taken for a torn tail.

**Fix.** One rule: an archive renames a file that shows damage to `damaged-feed-…`, and its heights are a gap. The gap is filled from that file's whole chunks, which name their own heights, and then from sources. A scrub reads every file.
Cutting the file in place was not built: a passing read error would destroy what no one else has.

**Cost.** Finding damage rewrites up to 32 MiB. The scrub reads about 4 MiB of cuts a second, so a round takes three days for each TiB. A bad length in a file with no directory still hides what follows it.
