# Waiting at a second validator

## The problem

A validator must run a cut before it answers, and each region's favourite takes a twentieth of all traffic. So one slow machine set the p99.
The client turned elsewhere only at nine-eighths of the usual p95 plus 40 ms, which for Asia is about 620 ms, and then with a whole copy.

## Options

| Option | Verdict |
|---|---|
| Submit to two | Doubles the door's work, and both propose it |
| Wait by id at a second one, for every deployment | Not built. It doubles the receipts that are encoded, sent and decoded, and shortens only waits that are already short |
| **Wait by id once a receipt is slower than four in five** | Chosen. A neighbour is 2 ms away and answers for the last few seconds, so asking late loses nothing in the tail |

A failed wait counts for nothing, and that validator is not asked again for 30 s. That covers release 0.5.0, which has no such route.

**Its gain is not yet shown.** Eight real validators had 100 deployments a second, and one in Asia was stopped for 150 ms of every 600. In runs of 20 s, in turn, each with a new seed and none audited, the p99 was 696 and 538 ms with the old Java client,
and 594 and 581 with the new. Copies fell from 10 and 23 to 4 and 5. The seed decides how many users that validator has, so the runs differ by more than the clients do.

**What it costs at 10,000 a second** is counted, and not measured. A fifth are asked for: 2,000 a second, or 7 at each of 300 validators, and about 100 at the favourite's neighbour.
A request costs about 70 µs, and an id that is already certified a look-up of about 100. That is at most 0.1% of a core on average, and 1.7% there.

In Java, requests to one validator are 10 ms apart once one holds three, where they were always 4. At 500 a second that is at most 100 requests in place of up to 250. Its gain was not measured.

## The TypeScript client

One Node.js 20 process on two quiet cores built, signed, sent and verified transfers to four validators with the regions' delays. Runs are of 8 s after 5 s of rising load. Every receipt was verified, and the runs were not audited.

| A second | Before: p50, p99; CPU for each | After |
|---|---|---|
| 833 | 435, 512; 1.32 ms, and 426, 515; 1.32 | 392, 465; 1.18 |
| 2,000 | | 544, 721; 0.51 |
| 3,000 | 2,488, 3,910; 0.54 | 543, 726; 0.38 |
| 4,000 | | 858, 1,225; 0.32 |

The last row is from before the pace's threshold was changed, as are two more runs at 3,000, with a p99 of 696 and 829. The changes were not timed one by one:

- The encoder made an array for each byte, and numbers went through `bigint`. A deployment was encoded five times before it was sent, and is now twice.
- Each hash was an object for the collector, and each nonce a call to the system.
- A pairing takes about 25 ms, and 20 cuts a second took half the thread. Past 1,500 a second, receipts now gather for 150 ms and share one. That is what the longer median pays for.
  My first rule was to gather after any turn of 64 receipts. A gathered turn always has as many, so it never ended, and cost 45 ms at 833 a second.

Pairings on a worker thread would remove that wait, but `verifyReceipt` would have to become asynchronous.
