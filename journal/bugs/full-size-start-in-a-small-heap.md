# A start at full size in 1 GiB once took over two minutes, or hung

- Ids: K48
- Status: open, and unexplained
- Found by: a model, reading the records of 0.6.0
- Test: none, since no hang was seen

**Seen.** A start at full size in 1 GiB took over two minutes or hung, and left no logs. The known issue of a nearly full heap there had been removed after testing the store alone.

**Cause.** Unknown. See [journal/figures-of-0.6.0.md](../figures-of-0.6.0.md), [journal/bugs/replay-fills-a-small-heap.md](replay-fills-a-small-heap.md).

**A start of over two minutes was reproduced, and no hang.** One validator of `843d09ab` with 20 million purses was filled with a million plain openings. Before each start it was killed, and its files were dropped from the page cache.

| In this order, on one core | Serves after, s | `devnet up` returns after, s |
|---|---|---|
| 1 GiB, replaying the fill's end | 23 | 77 |
| 4 GiB, the control | 10 | 78 |
| 1 GiB | 7 | 90 |
| 1 GiB, beside one busy loop | 16 | **172** |

The time between the two is the check of the state on the disk. `Scrubber` rests for at least as long as each step took, and `devnet up` waits for its end. The heap made no difference to that.
In the first start, collections left at most 643 MiB, none ran out of room, and the process reached 932 MiB. After the third, 45 s at 833 a second left none unserved.

The lost run had four validators on a shared machine, and may have been this. Without its logs that cannot be shown.

**Under load,** one of four with 20 million purses in 1 GiB served 29 s after its start, and the check ended 31 s later. Again nothing hung. `devnet up` still waits for the check, since scripts take the next validator down once it returns.
