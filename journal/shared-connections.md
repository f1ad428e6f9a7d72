# Streams that share a connection

## The problem

Each stream took a connection, and so an open file at both ends. With 20,000 files a process, two followers held [26,000 streams](followers.md#readers) of the 40,000 wanted.
A proxy in front of a follower also needs a port for each, and an exchange that watches thousands of purses needs thousands of sockets.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| One stream for many purses | It suits an exchange, which would keep one cursor. But it does nothing for a proxy with separate users, and a search of history would cost more with each purse |
| HTTP/2 for everyone | The API's budgets know nothing of addresses: a firewall limits each one's connections. One allowed connection would become 1,024 turns in every queue |
| HTTP/2 with bodies | A body that waits for its turn holds the window that all the streams share. A sender's credit and its record at the door also belong to its connection |
| **HTTP/2 without bodies, from a follower to its own proxies** | Each stream is a `Connection`, so every ceiling, budget and timeout holds for it unchanged. Validators never run the new codec |

Browsers gain only behind a proxy, and our own clients still use HTTP/1.1.

## What the library does otherwise

- **Closing a stream does not reset it** once its last piece is queued. A slow reader's answer left our books and stayed in Netty's queue. The test of slow readers found that, and a dropped stream is now reset.
- **It ends a connection after 200 resets in 30 s.** Behind a proxy each user who leaves is one. That limit is off, and frames and new streams are paid for from the budget for new connections.

## Tried

On one follower with 1 GiB, on a busy machine:

| Client | Result |
|---|---|
| Node.js, beside 400 deployments a second: 38,000 streams on 43 connections, which also carried 2,000 that no one read, and 26,060 that came and went within a minute | None of the 38,000 ended. Of those, 1,068 followed purses that the load had moved: their 35,872 events matched a validator's history, in order |
| The same | The live heap went from 11 to 175 MB, so at most 4.3 KB a stream. Afterwards no connection's objects remained, and Netty's sampling leak detector reported nothing |
| HAProxy 2.6, with 4,000 users | 50 connections, and every user got its heartbeat. Without `option http-no-delay` each first event took over 200 ms |
| Node.js over TLS, with `apiProxies` set | The listed address was served, and another was refused |
| A script that never read its socket | Its 1,000 streams were dropped within 30 s. When it sent pings or requests without end, it was no longer read, or was cut off. Metrics still came within 90 ms |

[The lag](followers.md#readers) is measured with the other readers' figures. A proxy on another machine was not tried.
