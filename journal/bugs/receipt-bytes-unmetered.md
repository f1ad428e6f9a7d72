# Long output filled the history for a few tokens

- Ids: `receipt-bytes-unmetered`
- Status: fixed
- Found by: a model reviewer, before services were released
- Test: [`ServiceAbuseTest.longOutputIsPaidForAndACutHoldsLittleOfIt`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java)

**How it showed.** `atomic` blocks that return 57 KB wrote 17 MB of history a second, for 11 tokens each.

**Cause.** At 8 ticks a byte a cut could hold a megabyte of output, three times what its blocks may. No step was taken for it.

**Fix.** Under rules 6 each byte of a receipt's output past its first 256 counts 32 ticks against the cut's room for new deployments, plain ones too. In the test a cut's receipts fell from 862 KB to under 330.
A service's or a block's result or event also costs a step for each 64 bytes past 256, which is about what a small call pays for its bytes.
Counting that against a plain run's slice was worse: the run was carried, each of its receipts repeated the output so far, and small disks stalled.
[Pruning by size](../sizing.md) was tried before, and let a stranger prune everyone's receipts.

**Left.** A plain program's output is rationed but takes no more steps, since its proof counts reductions alone.
