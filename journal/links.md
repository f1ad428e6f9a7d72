# Links between validators

**The problem.** A validator has one slow core and up to 999 peers. A relay sends one 200-byte frame to 75 of them at
once, several times a view. So the cost of a frame limits the committee's size, and the time to replace a dead link is
part of every recovery.

Figures are from one shared 32-core virtual machine, on loopback.

## What a frame costs

`LinkBench 75 200 4` (in the node module's tests) gives the CPU time of the relay's loop thread, in µs a frame, over three
passes:

| | Sent in a broadcast | Received in a burst | Received alone |
|---|---|---|---|
| Netty's default allocator (kept) | 28–34 | 13–15 | 92–128 |
| Its pooled allocator | 28–30 | 12–16 | 78–121 |
| The pooled allocator with `Unsafe` | 26–35 | 13–15 | 121–129 |

`perf` put 72% of that thread in the kernel, 19% in compiled Java and 7% in BoringSSL, and `strace` showed one `sendto` a
frame. On loopback the sender also pays for delivery and for waking the receiver.

I had guessed that Netty's TLS handler would be the cost, and thought of using TLS only for the handshake and sealing
frames by hand. It could save a quarter at the very most, so it was not built. What the table shows instead is that
**a wake-up costs as much as eight frames**. Hence consensus, links and HTTP share one thread, frames for one peer are
written once a turn, and there are no heartbeats.

## Who is on the other end

BoringSSL does not take Ed25519 certificates here, so each process makes a throwaway P-256 certificate and the
validator's identity key signs its hash. That signature could ride in a certificate extension. It is the first frame
instead: it costs no round trip, needs no X.509 parsing, and lets the log say "another network", "another version" or
"not in the committee" where TLS would say "bad certificate".

The first frame also carries a fingerprint of the network file. Without it, two validators whose files differ in one
region or balance would link, and then disagree for no visible reason.

## Who dials

With one dialer for each pair there are never two links. But a restarted validator must then wait for half its peers to
notice, and after a power cut their old links look healthy until they send. So a validator that starts dials everyone, and
a new link replaces the old. After that both sides redial, the pair's caller 1.5 s sooner.

**A bug, found by starting 100 validators at once.** Handshakes took seconds on the crowded machine, so about a quarter of
the pairs dialed each other at the same time. Both ends agreed on which link to keep, but the first to decide closed the
spare while the other was still sending on it. The logs filled with "lost validator" for 13 s, and frames were lost. A
spare link is now read for 15 s more before it is closed. `MeshTest` starts seven at once and requires that nothing be lost.

## Dead links

`TCP_USER_TIMEOUT` breaks a link whose bytes go unacknowledged for 5 s, and costs nothing while all is well. Keepalive
covers only links that are idle for 20 s. With seven validators in a network namespace whose interface was down for 23 s,
all links broke within 7 s. After it came up, the validator watched was ready in 0.8 s and had all its links within 1.1 s.

## Memory

Queued frames stay in the sender's arrays, so a broadcast to slow peers is held once. A cap for each peer is not enough:
99 liars who each ask for 8 MiB and never read it would hold 800 MiB. So there is a total too, past which only peers that
are keeping up get more. Likewise a length prefix reserves nothing: the buffer grows with the bytes that come, and when
unfinished frames fill their total, the oldest loses its link.

Not built: a limit on each peer's rate. A peer that floods gets one 32 KiB read a turn, like any other, and consensus
enforces its own budgets.
