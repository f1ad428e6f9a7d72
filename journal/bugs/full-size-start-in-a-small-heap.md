# A start at full size in 1 GiB once took over two minutes, or hung

- Ids: K48
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** A start at full size in 1 GiB took over two minutes or hung, and left no logs. The known issue of a nearly full heap there had been removed after testing the store alone.

**Cause.** Unknown. See [journal/figures-of-0.6.0.md](../figures-of-0.6.0.md), [journal/bugs/replay-fills-a-small-heap.md](replay-fills-a-small-heap.md).
