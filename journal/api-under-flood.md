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

**What is not bounded** is accepting connections: about 35 µs each, or a third of a core at 10,000 a second. Pacing accepts
would queue honest newcomers behind the flood in the kernel's backlog, where they cannot be told apart, so it was not built.
That is a firewall's job.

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
