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

A second look, at a whole validator (one of 16, four regions, 400 deployments a second, `perf` for 10 s on a crowded
machine), found no more to take from the frame itself. Of its CPU, Netty had 5.5%, `sendto` 2.6%, BoringSSL 1.8%, `recvfrom`
0.9% and our own link code 0.6%, against 28% for BLS. No method of Netty's had over 0.22%. A flight recording of one of 300 validators on real
machines agreed: under a tenth of the busy loop's samples were in the links. None of these was kept:

| Tried | Result |
|---|---|
| No coalescing in the TLS handler; `Unsafe` forced on; no recycler | 19–27 µs sent and 13–15 received, against 23–26 and 12–13 (`LinkBench 75 200 2`, two runs each): noise |
| Many sends in one system call (io_uring) | Not built: all but a twenty-fifth of `sendto` is TCP's own work |
| Syncing into a file already filled with zeros | 220–290 µs of CPU and 0.6–0.7 ms, against 320–330 µs and 0.8–1.1 ms for an append (a script; eight writers, three runs, ext4 with no journal). That is 0.3% of a core, for a change to how a torn log is recognised |
| `TCP_QUICKACK` off after each read | See below: it helps only runs of bundles |

**What can be cut is packets, and who talks to whom decides that.** On real machines a packet cost about 100 µs in the
tunnels, four times what its frame costs the validator, and a frame on a quiet link is two packets. The kernel's counts for 250-byte frames on one socket pair:

| Packets a frame | As it is | `TCP_QUICKACK` off |
|---|---|---|
| One frame each 250 ms | 2.00 | 2.00 |
| Runs of 8, one way, 25 ms apart | 2.00 | 1.62 |
| Both ways, 25 ms apart, for 4 views | 1.27 | 1.27 |
| The same for 16 views | 1.07 | 1.07 |

So the savings lie in consensus: fewer bundles, and relays that stay on duty long enough for acknowledgements to ride on frames.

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
spare link is now read for a minute more before it is closed. `MeshTest` starts seven at once and requires that nothing be lost.

## A thousand at once

On real machines, 1,000 validators stuck at about 550 links each, with "no hello came". I suspected the handshakes' CPU, and
the kernel's memory. It was packets.

**The rig.** `Mirrors` (in the node module's tests) plays 999 members against one real validator, and returns each frame that it
sends, since in a committee of equals a validator gets what it sends. They run in a network namespace, whose loopback passes only so many
packets a second, both ways together (`tc qdisc add dev lo root tbf mpu 1600 burst 32k limit 300k`, at a rate of 1,600 bytes a packet). The
validator shares a core with two busy loops. Links were counted every 5 s:

| Build | Packets a second | Links of 999 |
|---|---|---|
| 0.1.0 | 2,000 | **Stuck at 410–490**, with "no hello came", at under 10% of a core |
| Longer deadlines, and slower retries | 2,000 | Stuck at 370 |
| Consensus asks each peer once, too | 2,000 | All in 15 s |
| The same | 1,000 | **Stuck at 410** |
| A window that follows the handshakes, too | 2,000 | All in 15 s |
| The same | 1,000 | All in 25 s, and in 30 s |
| The same | 500 | All in 70 s |

In the first four rows the mirrors dialed 64 a second whatever happened, as a real peer then did at the least. Afterwards they shared one `DialPace`.

**The cause.** A validator that starts asked every peer that was not yet ready for its certificates, every 400 ms, and each answered.
At a cold start nobody is ready, and the asking ends only at a quorum of answers. So each new link added ten packets a second until
nothing was left for handshakes, short of the quorum. With no limit on packets the mesh did form, and the rig showed the next wall: 2,000
appeals a second. Both cures are in consensus; see [scale.md](scale.md). No patience in the links could stand in for them, as the second row shows.

**The handshakes could collapse by themselves too.** Linking takes about 20 packets a peer, questions included. The old ceiling of 64 dials did not count those
still connecting, so the slower the network, the more were let in, and TCP's own control does nothing for a thousand connections of a few
packets each. Now the window grows by one with each handshake that takes under 1.5 s, and shrinks by a quarter with each that takes longer. Shrinking by one,
from a first window of 16, overshot: 7.9 s of queue in `DialerTest`'s slowest network. A dial leaves the window after 1.5 s but lives for 60,
so silent peers delay nobody and slow work is not thrown away. Dialing the whole of the own region first failed a test: when that region is
silent, the window never grows. Near peers now only tend to come early.

**Other chatter that grew with the committee.** Redials of 333 dead peers came to about 190 a second by their timers, and now share 20. Keepalive
would have probed 999 links every 20 s from both ends, all at the same moment; the idle time now grows with the committee, and is drawn at random.

Memory was never the trouble: 999 links add about 25 MiB to the process. The rig shows the start and a stall, but not a load, since mirrors cannot vote.

## Dead links

`TCP_USER_TIMEOUT` breaks a link whose bytes go unacknowledged for 5 s, and costs nothing while all is well. At 1,000 validators it is 15 s, because an overload that breaks
every link there costs half a million handshakes. Keepalive covers only idle links. With seven validators in a network namespace whose interface was down for 23 s,
all links broke within 7 s. After it came up, the validator watched was ready in 0.8 s and had all its links within 1.1 s.

## Memory

Queued frames stay in the sender's arrays, so a broadcast to slow peers is held once. A cap for each peer is not enough:
99 liars who each ask for 8 MiB and never read it would hold 800 MiB. So there is a total too, past which only peers that
are keeping up get more. Likewise a length prefix reserves nothing: the buffer grows with the bytes that come, and when
unfinished frames fill their total, the oldest loses its link.

Not built: a limit on each peer's rate. A peer that floods gets one 32 KiB read a turn, like any other, and consensus
enforces its own budgets.
