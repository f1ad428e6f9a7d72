# Long results crowded out calls

- Ids: `long-results-crowd-out-calls`
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java)

A block's declared work left out its receipt, so 16 blocks of 11 steps with results of 62 KB filled a cut as light calls.
Pricing the result was not enough: about 100 blocks that hash as much, and truly declare 79,200 ticks, filled it too.

**Fix.** A result counts as an event does, and an abort's text holds 1 KiB. A call is heavy past 32,000 ticks, a 256th of a cut, in place of 128,000. Heavy calls go lightest first.

Four validators and the clients shared 8 cores of a busy machine. For 10 s, 200 payers kept so many blocks open, beside 45 small calls. Each row is one run.

| The flood | Open | Small calls' median and worst wait, before | After |
|---|---|---|---|
| Results of 56 bytes | 200 | 69 ms, 139 ms | 83 ms, 228 ms |
| Results of 57 KB | 200 | 238 ms, 1,450 ms | 78 ms, 285 ms |
| Results of 57 KB | 1,000 | 134 ms, 7,569 ms | 66 ms, 281 ms |
| Hashes of 57 KB | 1,000 | 160 ms, 3,079 ms | 71 ms, 125 ms |

**The cost.** While lighter calls fill every cut, one of 32,000 to 128,000 ticks now waits for the heavy calls' turn, which is one cut of 16.
The flood itself is served as before: about 300 long results a second, for 11 tokens each, which is 17 MB of history.
