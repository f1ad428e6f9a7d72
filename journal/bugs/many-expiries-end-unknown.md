# After a stall, most expired payments of a client with only followers end as `unknown`

- Ids: `t-core-lib/lead-expiry`
- Status: fixed
- Found by: a model tester, while 0.7.0 was made
- Test: [`FollowersTest.manyThatExpireTogetherReadEachCutOnce`](../../clients/java/src/test/java/tollgate/client/FollowersTest.java), [`testimony.test.ts`](../../clients/typescript/test/testimony.test.ts)

**Seen.** A Java client paid 20 times a second through its follower, beside 500 other deployments a second. The network stalled for 20 s. Of 307 payments that got no receipt, 248 ended as `unknown`.

**Cause.** Such a client [proves an expiry](only-followers-never-say-expired.md) by reading every cut of the window. Each payment did so by itself, so hundreds fetched and verified the same cuts, until their patience ran out. TypeScript did the same.

**Fix.** Each client has one `Absence`, which remembers the ids in the cuts that it has read, and asks for no height that is being read.

**Cost.** Up to 150,000 ids stay in memory, once a client has had to prove an expiry.
