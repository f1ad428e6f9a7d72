# A starved TypeScript stream of a busy subject lags, if each cut has other voters

- Ids: K40
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`work.test.ts`](../../clients/typescript/test/work.test.ts)

**Seen.** Streams of a subject with 15 receipts a second [lagged 123 s](../promises-checked.md) in a starved process. A model tester saw over 100 s again on 0.7.0, with no gap. Java lagged by 3 s at most.

**Cause.** A certificate takes about 30 ms of CPU, and only neighbouring heights share one. In a profile that was 84% of the time. So catching up cost as much for each receipt as keeping up, and the lag grew without end.

**Fixed for a small committee.** After a page's first two receipts, the rest of its certificates are checked as one sum with random weights, with one pairing for each set of voters (`bls.ts`). If the sum fails, they are checked one by one.

| | Before | After |
|---|---|---|
| CPU for a page of 50 scattered cuts, with one set of voters | 1.5 s | 0.4 s |
| Lag after 30, 60 and 120 s on four validators | 24, 38 and 71 s | 8, 5 and 3 s |
| CPU for each receipt in that run | 22 ms | 10 ms |
| CPU for a first page with 300 validators and 50 sets of voters | 2.8 s | 2.4 s |

In that run both versions shared one busy core, with four clients each. The subject got up to 15 receipts a second, in 20 cuts.

**Wrong guess.** Starvation alone did not show it. With no other traffic, the receipts fall in neighbouring cuts, and four old clients on one core stayed within a second.

**Fixed for a large committee in 0.9.0.** With hundreds of validators nearly every cut has other voters, and the sum saves little. To group by voter would take a pairing for each of 300. We had thought that chaining needs a route for a range of checkpoints. But one request costs far less than one pairing, so the client now fetches the checkpoints between two receipts that have different voters and lie in one stretch of 16 cuts. However busy the subject, a page then takes one pairing for 16 cuts. It stops fetching after 2 s or at an error, and pairs the rest as before.

| CPU for a page of 50 receipts, with 300 validators and other voters in each cut | Before | After |
|---|---|---|
| One in every 2 or 3 cuts | 1.8 to 2.0 s | 0.6 s |
| One in 8 | 1.8 to 1.9 s | 1.3 s |
| One in 20, which is one a second | 1.3 s | 1.3 s |

These are two runs each on a busy machine, against a stand-in server in the same process, whose CPU is counted. It was not tried on a real committee of that size. A page can now take one more request for each cut that it spans.

**Since 0.8.0,** a subject that has an eighth of all receipts is [read from whole cuts](../fast-reads.md#catching-up-with-events), with one pairing for 32 of them. A smaller share still goes by pages.

**Cost.** A page whose first two receipts are true can waste one sum before its lie is found. A false certificate passes with a chance of 2^-64.
