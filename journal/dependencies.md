# The code against what it relies on

Release 0.2.0 was read against its libraries and the kernel, without trusting the [first reading](fault-tests.md). Each suspicion was tried on a
real process before anything was changed. All runs were of one validator, on one shared machine, with its usual heap of 768 MiB.

| Read | Version |
|---|---|
| Netty's HTTP codec and event loop | The source jars of 4.2.21, which we use |
| Netty's `ByteToMessageDecoder`, `SslHandler` and epoll | Its repository at 4.2.8-SNAPSHOT. The source jars of 4.2.21 could not be had |
| jblst, and the Corretto provider with its C++ | The source jars of 0.3.17 and 2.5.0 |
| blst and its SWIG binding | Its repository at `dece82e` |
| Linux's TCP | Not read. Tried with plain sockets and the links' options |

## Faults

The first three let a stranger stop a validator. None could make one give a wrong answer.

**The API's 24 MiB counted bodies only.** Netty's decoder turns all that has arrived into objects, whether or not reading is paused, and its limit on
a head is in bytes on the wire. An empty header is four of those, and about a hundred in the heap.

| 8,000 connections that each send | Live heap before | After |
|---|---|---|
| A request that waits for a receipt | 31 MiB | 30 MiB |
| 4,000 empty headers, and no end | Out of heap at 6,347 connections | 19 MiB |
| A waiting request with 1,020 query parameters | 752 MiB, and no more answers | 27 MiB |
| A waiting request, and 100 more behind it | 251 MiB | 32 MiB |
| A long path and a long header, and no end | 212 MiB | 23 MiB |

`RequestReader` now parses only when it is the connection's turn, and counts the bytes that wait and the weight of a head. A cap on the number of
headers was not enough, since 8,192 heads of the allowed length are too much already. The first 8 KiB of a head's weight is free, or an honest
client that only waits could be dropped to make room. Netty also closed, with a stack trace in our log, a connection that pipelined over 128
requests. Those are now answered.

Under 3,000 hostile deployments a second, in two runs each, the honest p99 was 83 and 86 ms before, and 91 and 88 ms after, with none unserved.
More connections were dropped, 360 and 588 against 131 and 172, presumably because a held one now counts its whole buffer.

**A closed peer connection stayed in memory for a minute.** Its handshake timer was never cancelled. Connecting and leaving 5,000 times a second
held 605 MiB, with no key and no handshake. It now holds nothing: 13 MiB were live after the same 400,000 connections.

**Clients could take the last file descriptor.** With a limit of 4,096, idle API connections made the vote log's next segment fail to open, and the
validator halted, blaming its disk. The API now takes at most half of what the links leave, and warns if that is under 8,192. The same run then served all of its load.

**A TLS key that was not the certificate's went unnoticed.** Netty does not compare them. The validator said that it was ready, and failed every
client's handshake without a line in the log. It now tries one handshake in memory as it starts. P-256, P-384, P-521 and RSA keys pass, as before.

**A full or `noexec` temporary folder was reported as a bug,** with the cause "null". The native libraries are unpacked there. The error now says so.

**Files outside the data folder were not durable.** `strace` of `validator-key` showed no `fsync`. A key's bytes were synced and its name was not. Purse,
network and deployment files were not synced at all, and a deployment that gained a signature was renamed over the old one unsynced. On a full disk,
`key new` left an empty file, which it then refused to replace. `TextFile` now writes them all, syncs their folder, and removes what it could not finish.

## Known, and left

| | Evidence | Why it stays |
|---|---|---|
| A paused peer stays linked | Its kernel acknowledges until its buffer is full. At 1 to 20 KB/s a socket was up after 30 s. At 100 KB/s it broke after 6.9 s, and at 800 KB/s after 5.6 s | Only heartbeats would show it. Consensus must not take "linked" for "alive". Each link has its own queue, so a stuck one delays no other |
| One lost keepalive probe breaks an idle link | With `TCP_USER_TIMEOUT` set, dropping the first probe broke a socket, at either interval tried. Without it the socket lived | It costs one redial, and that option is what finds a dead link in 5 s |
| Handshakes on the peer port are not paced | About 200 a second from a stranger took a quarter of a core | Pacing would also slow a committee that starts. It is a firewall's job |
| TLS buffers are outside the API's 24 MiB | 8,000 connections with a half-sent record took 135 MiB more than without one | The number of connections bounds them |
| A peer's host name is cached for 30 s | The JDK's `java.security` | A validator that moves dials everyone itself |
| After a failed `fsync`, a restart may read pages that never reached the disk | Not tried | It then has an old disk, which recovery allows for |

## Found to agree

| Relied on | Checked |
|---|---|
| A full disk | A real file system was filled 16 times under 300 deployments a second, leaving a random amount of room. Writes failed in the vote log, the cuts, history and snapshots. The validator halted each time, and came back with no peer to repair it. The audit of 50,927 receipts was clean |
| The order of syncs | Read again for both logs, the intact mark, snapshots, history and the stamps. A file is synced before its rename, and the folder before anything that depends on the name is deleted or said |
| Link buffers | Each is released on every path. Sockets are level-triggered, so one read a turn loses nothing. 20,000 refused TLS handshakes added 14 MiB of resident memory, though a run of 5,000 ended 65 MiB higher than that one |
| The event loop | Netty runs queued tasks for up to a second before it reads again, so `after(0)` does not yield to the network. No caller uses it so |
| blst's rules | `core_verify` checks that key and signature are in their groups, and refuses a key at infinity. Decoding checks the curve and the length, and `add` no more, which is enough because every sum is verified |
| The provider's rules | It throws an unchecked exception for a message over 1 MiB. A program's value has at most 64 KiB, and that size and the empty message verify |
| Native memory | blst keeps its points in Java arrays, and the provider frees a key when it is given the next. Resident memory moved by at most 2 MiB over 3 million additions, a third of them malformed, 60,000 votes, 20,000 pairings and 1.2 million Ed25519 checks |

## What 0.4.0 newly relies on

Read against the source of JDK 25, beside [an earlier reading](fault-tests.md#read-against-what-it-relies-on). One mismatch was found.

**A liar could keep a validator from hearing of a handover.** One that stands still asks random peers' APIs, four at a time, with a timeout of 2 s. But `URLConnection` times each read and
not the answer, so a peer that dripped bytes could hold all four for months. The question now ends after 10 s, by an interrupt, which closes a virtual thread's socket. Any unchecked
exception from parsing that answer would also have halted the process, and now counts as no news.

| Relied on | Checked |
|---|---|
| `DoubleVector.fma` | It is defined lane by lane as `Math.fma`, with one rounding, on every processor. Without the instruction it is exact and slow, and loses the race against the library |
| Loading the Vector API late | Each way that the internal call can fail is a reflective exception, which leaves signatures to the library |
| `setpriority` for one thread | On Linux a thread's id, or 0, names that thread alone. The warming thread starts no other, so none inherits its priority |
| The pool of helpers | It drops the oldest waiting task when full. The caller takes every job that no helper has begun, so none is lost |
| Virtual threads and files | An interrupt closes a `FileChannel`. Only the thread that reads that socket is interrupted |
