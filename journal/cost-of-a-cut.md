# What a cut and a block cost

**The problem.** At the peak a validator used 0.43 to 0.62 of a core, against a target of 0.28, and wrote 4,600 to 7,600 bytes for a deployment of 310. The wait leaves no room to cut less often.
A profile of four validators at 833 a second put votes at 143 µs a deployment and links at 145. Under both lay counts that the load does not set: 60 pairings a second, and about 600 blocks of one or two deployments each.

## The floor of a certificate

µs on one idle Zen 5 core, the best of eight rounds, with blst 0.3.17.

| | |
|---|---|
| The library's `core_verify` | 957 |
| Its parts: hashing to the curve; the sum's group check; one Miller loop; the final exponentiation | 49; 36; 251; 338 |
| **Both Miller loops in one pass, the hash that we made to sign, and no second check of the key's group** | **794** |
| Miller loops on prepared lines, through the foreign-function API (calculated from 188 each) | 750, or 816 whenever the voters change. Linking it takes 60 ms, which every command would pay |

So three certificates and three votes take 2.8 ms a cut, or 0.056 of a core, and no cheaper call is left. Fewer would need another protocol:

| Not built | Why |
|---|---|
| Vote to finalize on an unverified notarization | A relay could forge one. Those who then vote to finalize may not skip, and the view never ends |
| Run a cut on an unverified finalization | It might have to be rolled back |
| Verify the three kinds in one batch | Each further one costs about 300 µs, but they arrive at different moments. Waiting for each other adds 25 ms to each round |
| Take a quorum of first-hand votes to finalize as final, and verify a sum only now and then | Sound, as links are authenticated, and worth 0.015 of a core. But only committees under 12 hear votes first-hand, and timeouts, short receipts and restarts all lean on the certificate |

## Blocks

In a committee under 12 each block goes straight to everyone: a signature, three writes, and at each peer a wake, a lone signature check and a batch of one for the checker. Lanes made one every 4 ms. They now make one every 20, as a bundler would.
By arithmetic that adds up to 8 ms to the mean wait. It did not show in the runs below, perhaps since the cores had more room. Timing each block to just meet the next cut would halve the count again, but a miss costs 50 ms, and it was not built.

At first every lane kept that pace. Four `FloodTest` stories then failed, as a payment behind another block missed a cut on an idle core. So the gap now shrinks while cuts take under a tenth of the time.

Small blocks now also [travel with the cut](blocks-with-the-cut.md), as in larger committees. Between the last two runs below, checking blocks' signatures fell from 11 ms a second to about 6, sending from 15 to 11, and the checking thread from 24 to 19.

## Bytes

The vote log overwrites zeros, so that a sync need not change the file's length. The zeros were written 128 KiB at a time, Linux cached them as large folios, and each sync was counted as a whole folio.

| A script that syncs 15 KB and 400 bytes in turn | Counted for each byte | A sync's median, µs |
|---|---|---|
| No zeros, or `fallocate` | 1.5 | 340 |
| Zeros in 128 KiB | 8.0 | 160 to 220 |
| **Zeros in 4 KiB** | **2.6** | 180 |

The syncs got no quicker, so the device probably never wrote most of what was counted. Take this as a true count more than as a gain.

**A block is still written twice,** to the vote log and to the archive. History holds receipts, and no blocks. An archive that points into the vote log would save 340 bytes and under 1 µs. But votes would then wait behind peers' reads,
a start would scan minutes of blocks for its votes, and damage to one log would take both. Reusing old segments in place of zeros would save 350 more, but users' bytes would lie where the next header is sought. Neither was built.

Two smaller things did change. A log no longer copies its records into one growing buffer, which took 0.6 µs a deployment on the loop. And it deletes old files outside the lock that syncs take; that was not timed.

## Together

`tools/stages --rate 833`, plain contracts, 200,000 purses, 60 s of warm-up and 30 measured, one audited run each. The second has the pairing, the pace of blocks and the zeros, and none of the other changes.

| µs a deployment | `3b87510a` | With the three |
|---|---|---|
| Votes, with blocks' signatures | 143 | 104 |
| Links, and the rest of the loop | 145 | 83 |
| Decoding, admission and HTTP | 126 | 94 |
| Compilers | 105 | 76 |
| **The process** | **723** | **531** |
| Bytes written, of which rewritten | 4,704; 2,129 | 3,052; 558 |
| p50, p99 | 370, 480 | 368, 476 |

They were not timed apart, but the profiles split them: pairings fell from 73 to 58 ms a second, and signing and verifying blocks from 31 to 12. The first figure of each pair is from a shorter run. Stages that did not change also fell by 10 to 20%, so some of the gain is the host's.

**The target is missed on four validators.** Two later runs had every change of that day so far, to the door and the store too. The host's load average was 50 to 90, and a pairing took 1.1 ms.

| | Before blocks went with the cut | After |
|---|---|---|
| µs; share of a core | 569; 0.47 | 573; 0.48 |
| Votes; links; compilers | 110; 102; 85 | 107; 91; 91 |
| Bytes written | 2,296 | 2,361 |
| p50, p99 | 371, 506 | 372, 451 |

In the first, the kernel took 84 ms a second, mostly for wakes, BLS 75, running cuts 80, the compilers 70 in their third minute, and the API and door about 65. One of 300 validators has almost none of the last. That was not measured.

## Handshakes: a wrong guess

When 99 of 300 returned on real machines, the median wait passed 1 s while they linked, and handshakes were blamed. `ReturnBench` has 99 peers dial one warm validator in the same instant. Three runs each:

| | All linked, ms | A timer's worst lateness |
|---|---|---|
| **As it is** | 109 to 165 | 6 to 13 |
| A tenth of the loop, with 10 ms saved up (the commit "Ration handshakes while a validator carries the network") | 1,092 to 1,410 | 25 to 29 |

Paused connections resume together, so the ration made the stalls longer. It was removed. Those handshakes cannot explain ten slow seconds. Cold processes that shared machines with voters are the next suspect, which only real machines can test.
