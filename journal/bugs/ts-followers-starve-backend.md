# A TypeScript backend that follows thousands of idle purses stops paying

- Ids: `break-clients/ts-followers-starve-backend`
- Status: fixed
- Found by: a model tester
- Test: [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "idle followers make few requests" and the two after it; [`HistoryTest.followersShareWhatAValidatorSaysOfItself`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`FloodTest.aCrowdThatAsksForTheStatusHoldsUpNoProbe`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java)

**How it showed.** With 5,000 followers in one process, a payment took 20 s or never ended, and the process had 17,000 connections. The package of 0.4.0 carried 8,000.

**Cause.** It came with the fix that keeps one validator from hiding or repeating a receipt. A follower had been one idle stream. It now polled two validators every 10 s, each after a status request of its own,
and every 30 s all followers asked for the latest checkpoint. Once the process lagged, each read took that for slow validators and asked more of them. The status requests were paid from the validators' budget for health checks.

**Fix.** [At most 128 followers poll at a time](../pages-from-several.md#many-followers-in-one-process), and the others wait on one stream each. All reads of one second share a validator's status, in Java too, and the latest checkpoint.
A read looks at what has arrived before it calls a validator slow. The status has a budget of its own at the validator.

On four validators of one shared machine, one run each:

| Package | Followers | A payment | Connections | Cores, once started |
|---|---|---|---|---|
| 0.4.0 | 8,000 | 73 to 327 ms | 8,000 | 0.2 |
| Before | 5,000 | 20,601 ms | 17,000 | 2.0 |
| After | 8,000 | 67 to 224 ms | 8,300 | 0.5 |

**Cost.** Past 128 followers, a validator that lies on a follower's stream can delay a receipt by about 20 s for each 1,000 followers. It can hide or repeat none.
Followers that start from a cursor which is no longer in the validator's memory get their streams at 250 a second, so with 8,000 the first receipts came up to 16 s late.

**Java** did not starve. With 8,000 waiting `news` calls its payments took at most 3.5 s, where the library of 0.4.0 ran out of connections and took 4 to 17 s.
