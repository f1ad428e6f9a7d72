# Event streams

## The problem

Each event and each heartbeat ran a search of history, paid for from the one budget for reads, on the consensus thread. With 5,000 streams events lagged by 23 s, and `/v1/ready`, which waited in the same budget, took 13 s.

## Followers read from memory

A queue for each stream is the usual design, but slow clients then pin memory, and one that overflows needs a second path. Here a stream stays a cursor. The last 2 MiB of receipts are indexed by subject on the API's thread, and a reader
whose cursor is inside them needs no search; one that is further back reads the disk as before. An event is written once however many streams carry it, and with no follower nothing is indexed.

Four validators on one shared 32-core machine with a load average of 35 to 60, 200,000 purses, 833 deployments a second for 40 s, one run each (`load --streams`):

| Streams on one validator | Events | Lag p50, p99, most | `/v1/ready`, most | The API's thread | The load's p99 |
|---|---|---|---|---|---|
| 0 | | | | 0.09 core | 320 ms |
| 10,000 | 12,410 | 7, 89, 135 ms | 45 ms | 0.20 | 343 ms |
| 13,000 | 14,969 | 6, 80, 173 ms | 77 ms | 0.20 | 315 ms |

The machine allowed a process 20,000 open files, so 40,000 streams were not tried. A stream takes 2.7 KB of heap, and with TLS 11 KB of resident memory.

When all 10,000 follow one purse, an event is 10,000 writes. The last follower heard it up to 444 ms after the first (p99 406 ms, read by one Python thread on the same busy machine). That misses 250 ms, and would need more than one thread.

Each stream used to be made ready for its next event, with a new timer, before the next stream was written to. Now all are written first. One validator on one quiet core, with a Java reader on others,
took 270 to 384 ms to reach the 9,900th follower, against 396 to 713 before: seven and eight events, and the two builds differed in other ways too. It still misses. Of the 29 µs for each stream,
16 are the kernel's, which on loopback does the receiver's work as well.

## The API's own thread

HTTP and TLS moved off the validator's loop. Routes see the validator through a proxy that carries questions over and answers back, and holds a copy of the status, so health and metrics wait for nothing. A copy that is 2 s old counts as
stale: otherwise a stuck loop would be called ready for ever. Probes have a budget of their own.

It costs CPU. With both builds running at once at 833 a second on four validators, the processes took 2 to 5% more over seven runs, and the median wait was within 3 ms. The p99 was too noisy to compare. That is with 208 submissions a second at each door, and at 300 validators
each has three. The same change added history's catalogs, which were not told apart.

I guessed that the cost was in waking the validator's loop for each wait for a receipt, and in copying the status for each answer. Queueing those without a wake-up, and copying only after a cut, changed nothing
(6,059 to 10,375 ticks against 6,004 to 10,575), so it was not kept.

## The explorer

It judged validators by a minute of their lanes' traffic, which shows neither a death nor an idle validator. The status now lists the validators with no link, which a killed process loses at once. A paused one can keep its link; votes would show
that, but a certificate names only the first quorum. In a stall each page needed one read of the present, such as the program's source, and failed whole. Those reads are now optional.
