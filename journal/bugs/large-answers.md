# A large answer ends a validator, freezes its API, or is never sent

- Ids: `guards/batch-answer-out-of-memory`, `guards/large-json-answer-dropped`, `guards/large-receipt-reads-freeze-api`, the lead on JSON `/v1/cuts`
- Status: fixed
- Found by: a model tester
- Test: [`HeavyRequestsTest.aBatchOfCopiesOfALargeReceiptGetsAnAnswerForEach`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java), [`HeavyRequestsTest.receiptsWhoseJsonExceedsEveryBufferComeInAPageInAStreamAndWithTheirCuts`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java), [`ReservationTest.answersAreMadeInTurnAndNotForThoseWhoHaveLeft`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java)

**How it showed.** An unsigned batch of 63 KB asked for 256 copies of a receipt of 900 KB, and the validator ran out of heap. Three such receipts made a purse's stream unreadable for good. 500 readers of one silenced `/v1/health` for 14 s.

**Cause.** An answer was made whole, mostly on the API's thread, and counted afterwards. Its JSON can be 13 times its binary size, and one over 24 MiB dropped its own connection.

**Fix.** [Answers are drafts](../reserving-answers.md), whose memory and time are reserved first, and which are made a piece at a time.

**Cost.** An answer over 128 KiB is chunked. A batch with over 12 MiB of unsent receipts gets `busy` for the rest. Under a flood of large reads, other large reads wait or get `busy`.
