# Each ended service leaves a record for good

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`AfterTheEndTest.norDoLaterOnes`](../../ledger/state/src/test/java/tollgate/state/AfterTheEndTest.java) is expected to fail
- Meanwhile: keep short-lived lots as rows of one service

**Seen.** A ledger of 256 KiB keeps 16 labels free. After 20 services had ended, 4 units of their publisher's deposits were still held, and nothing can free them.
At the default capacity 16.7 million are free, which is 35 minutes at 8,000 a second, and a billion fill the ledger.

**Cause.** [No other code may take a label](early-end-frees-the-label.md), so `KeptLabel` keeps a record of each. [A retired name](retired-name-goes-to-other-code.md) leaves one too.

**To try.** Keep a counter for each publisher and make it part of the name, or keep short fingerprints in shared pages.
