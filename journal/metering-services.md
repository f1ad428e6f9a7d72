# Counting services' work

**Problem.** Services were charged by a price list, which each caller applied by hand. Model testers found five paths that it missed, and each could stop a network. In tests, cuts of under 150,000 ticks allocated 127 and 291 MB.

| Option | Verdict |
|---|---|
| Add the missing charges at each caller | The next caller forgets again |
| Count cache misses | A restarted validator would compute other results |
| Replace the price list by measured work | A call's declared work is proved from that list, and stored programs carry it |
| **Keep the list for small things, and let the storage count the rest** | Chosen |

Under rules 7 `Records` counts half a tick for each byte of a record past 4 KiB, at every write and at its first reading in a cut. It keeps what it has counted until the cut ends. `StoredPrograms` counts each program's first use. Views for plain code use the same meter.

The meter starts after the merge, whose loads have their own ration. Otherwise deployments that wait for free could take 3 million ticks of every cut.

Work that a stranger can add to another's call is better removed than counted, so [large values lie apart](bugs/small-keys-rewrite-large-values.md).

**What guards it.** `RandomServiceWorkTest` bounds the bytes that a cut writes and allocates by its ticks. Checked bytes are bounded only through what checking allocates. `vectors/rules6` holds what 0.6.0's own tests computed, recorded before the ledger changed.

**Left.** A call is never sliced, so one whose 15 imports have grown can take a cut 8 million ticks past its limit. `countLoad` stays, since rules 6 count by it.
