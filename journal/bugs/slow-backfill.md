# A wiped validator pays a round trip for each 440 KiB of old receipts

- Ids: N26
- Status: fixed
- Found by: a model developer, on real validators
- Test: [`BackfillTest.aLongGapTakesFewerRoundTripsThanAQuarterOfItsBatches`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** With 30 to 40 minutes of history it took 191 to 256 s to be ready, so the witness's default run gave up in round 18 of 21.

**Cause.** One batch was under way, and the next was asked for only when that was stored.

**Fix.** Up to eight are under way, fewer while answers are slow, and one while cuts wait for the core. A server decides where its batch ends, so the later tops are guessed from the size of the last records.
They are checked and stored in the old order, and what a guess misses is asked for in the old way. The messages are unchanged.

**Rejected.** Larger batches, which delay votes on their link and time out on slow ones. Filling several parts of a gap at once, which splits history into many spans.

**Cost.** The guesses overlap by about 15%. The time still grows with the history.
