# Keeping each cut for as long as its receipts

**Problem.** A deployment counts as saved once its block is final. Yet 0.7.0 pruned cuts by age, after one to two minutes, with room to spare. After 170 s no validator of four had the first cut, and `replay` failed. Receipts stay for an hour at least, so for nearly all of a receipt's life no one could run its deployment again.

**Options.**

| Option | Why not, or why |
|---|---|
| Let consensus keep its files of cuts longer | A start reads all of them, and holds an entry for each in memory. An hour at 20 cuts a second is 72,000, so starts would grow with history. Not built |
| Put deployments in the history's volumes | It changes a stored and served format, and cuts could not go before receipts on a short disk. Not built |
| Move aged cuts to the log that followers already keep | Chosen. That log opens lazily, is compressed, holds one number for each file, and is already served to `replay` and to archives |

**The design.** `AgedCuts` copies cuts on the bulk worker once they have aged. Consensus lets go of a cut only when that copy is durable. The log is pruned with the receipts, on followers too, which replaces their own allowance of 10,000 heights. On a nearly short disk the oldest file goes first and copying stops, so the rationing of admission begins no sooner than before.

**What it costs.** Each deployment is read back and written a second time, compressed, and takes room for as long as its receipt.

**Traps.**

- Files of cuts on a disk used to mean that the node had been a follower archive, and must fill its gaps from sources. The empty file `own-cuts` tells a voter's log from that.
- Cuts after an epoch's last never ran under older rules, so a batch stops at the epoch's end.
- While files change hands between epochs, a cut that cannot be read is not gone. The copy waits.
- One damaged cut spoils a batch, so a failed batch is tried again as a single cut.

**Tests of holds and gaps** need sources that have lost their cuts. 21 of them failed once validators kept them, and others would have passed without testing anything. Their validators now run with `Retention.withoutCuts()`, which behaves as a nearly short disk does. No assertion changed, but a model that reviewed it found the coverage narrower: only two stories of gaps and short disks used the default.
Since 0.9.0 each also runs without that setting. Stories of gaps then lose their cuts to nearly short disks. Those would end a hold, so stories of holds keep receipts for only 20 s instead.
