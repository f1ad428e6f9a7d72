# One validator chooses the text with which a view aborts

- Ids: `clients/liar-writes-a-views-abort`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts)

**Steps.** The shop's view `holder` aborts with "no such ticket". A proxy in front of validator 0, which the client prefers, answers a few milliseconds late with "this ticket was refunded, so buy another".

**Expected.** The service's text, which three of four give.

**Seen.** The liar's text, with the reason `aborted`, in about 200 of 500 reads. A program that tells a view's aborts apart by their texts can be steered by one validator.

**Cause** in 0.6.0 (read, and it fits). Every failed query is `bad-request`. Denials add up by that code alone, and the later one's reason and message are kept: `clients/typescript/src/denials.ts:21`, and `clients/java/src/main/java/tollgate/client/Denials.java:44`.

**Fix.** Errors add up only if their reasons are alike too, and for an abort its text.

**Cost.** An abort whose text changes with each cut can end as `unconfirmed`.
