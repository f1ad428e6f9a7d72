# With only followers, one that is cut off stops the feed in silence

- Ids: `edges/stale-follower-stops-the-feed`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`inquiries.txt`](../../vectors/inquiries.txt), [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts)

**Steps.** Indexers read the feed from two followers, with `onlyFollowers`. One follower loses the link to its source, and turns `stale`. The other stays current. Someone pays.

**Expected.** The feed turns to the current follower, or at least reports the fault.

**Seen.** Clients that began with the stale follower stay at its last height for all 45 s watched, while the other gets over 140 heights ahead. TypeScript never calls `onBehind`. Java's `next()` neither returns nor fails. The payment goes unseen.

**Cause** in 0.6.0 (inferred from the code). With only followers, one denial is borne out, so one `behind` ends the read (`clients/typescript/src/inquiry.ts:110`, `clients/java/src/main/java/tollgate/client/Inquiry.java:108`). That follower is not avoided afterwards. `feed.ts:35` and `Feed.java:53` take `behind` to mean that the network has made no cut, and ask it again.

**Fix.** In every read, `behind` counts only from one whose status says that it is current. From any other it is `not-ready`, so the client turns to the next. That also covers three validators of a region that is cut off.

**Cost.** A request for the status, once a second. A stall that outlasts the client's patience is now reported as a fault, since no client can tell it from being cut off.
