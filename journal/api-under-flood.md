# Keeping the API cheap under a flood

**The problem.** The API runs on the thread that votes. The target flood is 10,000 requests a second of up to 64 KiB, which
is 650 MB/s, and honest waits may grow by a fifth at most. On a development network the flood and the honest users share one
address, so nothing can be decided by address.

## Options

| Option | Why not, or why |
|---|---|
| A budget for each connection | Reasoned away, not built: a thousand connections get a thousand budgets |
| One budget for all requests | Not built: the flood takes nearly all of it |
| Answer at once, then stop reading the socket | Not built: an honest client would put its next deployment on a socket that is not being read |
| One budget for all **waste**, credit earned by each connection, and the **end of the response** held | Kept |

Holding the end of the response needs no cooperation. A client that waits for it is slowed, one that does not is not
read, and an honest pool never reuses a connection that is held. While waste is overdrawn, a large body on a connection with
no credit is paid for before it is read, or else reconnecting would buy 64 KiB each time.

## Measured

Four validators on one shared 32-core virtual machine, whose load average was 60 to 120, so compare only neighbouring
rows. 200 honest empty programs a second went to validator 0 for 6 s, and the flood to the same one. "No budget" is the same
build with `Limits.DEFAULT`'s `wastePercent` at 10,000. The last column is that validator's loop thread, consensus included.

| Flood, 10,000 a second offered | Junk answered | Honest p50, p99 in ms | Loop |
|---|---|---|---|
| None (budget) | | 46, 84 | 27% |
| 64 KiB over 512 connections, budget, two runs | 135 and 149 | 48, 93 and 51, 85 | 33% and 28% |
| 300 bytes, budget | 3,575 | 55, 100 | 32% |
| None (no budget) | | 57, 91 | 28% |
| 64 KiB, no budget, two runs | 49,908 and 65,970 | 276, 585 and 265, 774 | 68% and 78% |
| 300 bytes, no budget | 63,287 | 62, 96 | 53% |
| None (budget, a later run) | | 59, 95 | 21% |
| A new connection for each request, 300 bytes, budget | | 80, 180 | 54% |
| The same, 64 KiB | | 66, 107 | 59% |

I had expected small junk to be the danger, for its system calls. It doubled the loop's time and hardly moved the wait. Bytes
did the harm.

## A new connection for each request

The last two rows were a hole. Each connection came with a little credit, so a flood that reconnected was never held, and
nothing paced accepting. Two things close it:

- **The opening credit is a gift from a budget**, charged when a connection leaves with it spent. A flood that waits for its
  answers is then held like any other. Useful requests need no credit, so honest newcomers notice nothing. Simply giving no
  credit was rejected unbuilt: an honest newcomer's first `needs-program` would wait behind any flood at all.
- **Accepting has a share of the core**, for a flood that hangs up at once. Past it honest newcomers wait in the kernel's
  backlog with the flood, since nothing tells them apart there. So the only question was where to put it.

Four validators on the shared machine (load average 80 to 250), one run of 7 s for each cell, 300-byte junk from 512 senders.
A cell gives the loop's share of a core, then the p50 and p99 in ms of an honest `GET` on a new connection.

| Flood offered, a second | Before | At most 8,000 a second | At most 13,000 (kept) |
|---|---|---|---|
| None | 32%; 2, 14 | 27%; 3, 21 | 28%; 4, 23 |
| 10,000, waiting for answers | 74%; 2, 56 | 34%; 1, 12 | 32%; 1, 13 |
| 10,000, hanging up | 62%; 1, 11 | 46%; 511, 3,050 | 54%; 3, 51 |
| 40,000, hanging up | 93%; 191, 2,356 | 41%; 1,534, 5,657 | 50%; 1,325, 5,423 |

The waiting flood got 10,078 answers a second before and 247 after. The lower ceiling ("Bound floods that reconnect, at 8,000
connections a second", 09697b7) locked newcomers out under a flood that the validator could bear. So a connection is now
charged what the first column shows it to cost, 30 µs. Past the ceiling, newcomers fare worse than with none, and the
validator keeps half of its core to vote with. That is the trade, and only a firewall that knows addresses avoids it.
Honest deployments on open connections were all served in every run, with a p50 of 54 to 72 ms. Their p99 ranged from 95 to
581 ms, highest under the floods that hang up, and the machine was too noisy to compare the columns by it.

A TLS handshake with a P-256 certificate took the loop 2.2 ms cold and 1.1 ms after 1,400 of them, so under a thousand a
second would have filled it. It is charged 2 ms.

## Turned away by a stall

In a stall every honest client is told `busy` or `stale`, and that was waste: 194 answers a second. The Java client hardly noticed, since a batch's
answers go ahead of the hold. A client of `POST /v1/deployments` cannot try again until it has its answer, and 1,500 of those queue for 8 s, well past the stall's end.

Releasing all who are held when a stall ends was rejected unbuilt: they come back together, are told `busy`, and are held again. Such a request is now paid for as a
**read**. A flood could always have that budget, so it gains no more of the core. A full queue, which a sender can bring about, stays waste. So does a
request of over 8 KiB. The first version went by each deployment's size, and a flood that reconnected could have had any number of large batches read.

Four validators and their clients shared three cores with other work. Two were paused for 12 s. The other two were sent 150 transfers a second by the TypeScript
client's failover code, over plain sockets. The table has the time from the pause's end to the receipt, for those sent during it. All were served, and the audits of a small load beside them were clean.

| | p50, ms | p99 | Most connections seen held at one validator |
|---|---|---|---|
| Before, two runs | 3,487 and 4,156 | 7,182 and 8,469 | 1,547 and 1,788 |
| After | 2,931 and 3,190 | 4,858 and 5,016 | none |

Quicker answers bring more retries, and where the cores were full that lost. With 200 a second sent to all four, the p99 was 6.3 s before and 7.6 s after. Through Node's
`fetch` it was 10.2 and 13.1 s. Those are single runs, and the machine's load average was higher in both runs after: 56 against 40, and 85 against 54.

With 500 hostile deployments a second across a pause of 6 s, the flood got 12,179 sent and 970 admitted before, and 12,723 and 940 after.

## Mistakes

- Waste was first charged when the response ended, so hanging up early was free. It is now charged regardless, and so is a
  read that overruns its estimate.
- A batch's last receipts travelled with the end of its response, and so waited for the budget if a neighbour in the batch
  had been turned away. They now go ahead of it.
- A receipt could arrive while a lookup for the same request waited for its turn. The stale turn then marked an idle
  connection as busy, and it was never read again. `FloodTest` holds this.
- At the connection limit, idle connections were always dropped before waiting ones, so long polls could have squeezed
  out every newcomer. Now the victim comes from a kind that is crowded.
- Timing each endpoint on 2 million purses found one that hurt: twenty busy cuts are 1.6 MB of JSON, and the request took
  53 ms, with the JSON written on the loop. Large bodies are now made on another thread.
