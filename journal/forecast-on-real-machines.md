# A forecast that resembles real machines, and what it chose

**The problem.** `tools/forecast` gave each validator one even core and perfect links. Real runs on 300 validators had uneven cores, stolen time and pauses. Their loop took 32% of a core, certifying had risen from 210 ms to 290, and with 201 left they made 3 to 5 cuts a second.

## The model

With `cores=N`, threads share N cores evenly, a host steals spells of 6 ms, and a collector stops all for 70 ms. Checking, running and saving are costs on threads of their own, at the real runs' prices. One that trails leaps. With `mtu=N`, each link has a window that halves when idle, and loses packets. Frames, blocks and hashes are real. Nothing was fitted after the first run.

| 300 of two cores, 10,000 a second | p50/p99, ms | The loop | Frames a second |
|---|---|---|---|
| The model, with 4% stolen | 609/841 | 32% | 822 |
| Real, 0.7.0, calm hosts | 605/850 | | |
| Real, with crews, noisy hosts | 1,080/1,760 | 32% | not counted |

It has no doors, no compiler and no tunnel, so it sheds nothing, and forecasts calm hosts only. Costs of 1.3 times gave 750/1,004 on 96, and 1.55 times gave 1,678/2,163: the noisy hosts lie between. Its TCP is Linux's default. The real hosts ran BBR, whose windows did not fall under 17 packets for nine links in ten.
Real TCP between network namespaces was not measured: this machine's kernel has no `netem` to delay packets.

**All waits below are simulated,** as p50/p99 in ms, at 10,000 a second. Each is one run of 3 to 8 s, so differences under 40 ms mean little.

## What the real runs' samples say

- **Certifying rose because slow validators now leap, and sign nothing meanwhile.** The three near regions have 225 members and a quorum is 201. With over 24 of them trailing, a certificate waits for asia and for the slowest who still run. In run 2, certifying took 175 to 207 ms while 260 or more kept up, and 228 to 383 afterwards, with 243 to 262. Release 0.7.0 shed a fifth of the load instead.
- **With 201 left, ordering was not the limit.** A round of votes took 440 ms, which still allows 12 cuts a second. The `Brake` held cuts back for a few survivors that had 35 to 50% of their time stolen.
- **The loop has no one cost.** Twelve real loops with real links and signatures, 830 frames a second and no ledger, took 12% of a calm core each. Of that, pairings were 29%, blocks' signatures 17%, signing 4%, the kernel 19%, and buffers and TLS about 9%. On the cluster an idle loop took 7%, and one in a stall 12 to 15%.

## What was kept

**Doubted blocks travel apart from the cut.** Once a tenth of the voters had asked for a lane's blocks, those went inside each cut's frame. The cut then outgrew an idle link's window, and every group got the blocks again. Now the leader sends them after the cut, to three members of each group, who at once pass on what they lacked.

| 96 validators | Packets of 1,500 bytes, 0.1% lost | A third write only to crews and the leader | A third write only to the leader's region |
|---|---|---|---|
| Inside the cut | 645/1,041; 38 Mbit/s | 821/1,116; 87 | 757/1,224; 76 |
| Through a crew | 604/861; 34 | 813/1,072; 44 | 767/1,243; 45 |
| To two, at once | 592/821; 34 | 714/1,008; 49 | 660/963; 44 |
| **To three, at once** | **600/838; 35** | **664/1,046; 52** | **649/1,018; 48** |

I first chose the crew. But it gathers, and stands down for a liar, and in `FullLoadTest` a sound leader lost its term by it. Three beat two in what the leader must answer: when all of them fail, each voter of the group asks it.
The last two rows also send a large block straight to the leader, since its crew is short. Alone, on 48 validators, that showed no clear gain.

**Less work for each block and tick.** The loop acts on a block only if a vote or a cut waits for it. `Unrun` looks at each cut's blocks once, and counts by lane only when the pool is full. No tick visits all members. In a profile of the model at 300, `act` fell from 2,450 samples to 1,080 and ticks from 1,400 to 800, of about 10,500, with 15 cuts a second against 18. That is about 1.5% of a calm core. It was not measured on real machines.

**One route is gone.** After a skip, the leader sent relays all of a cut's blocks. With crews the first receipt came as soon without: 1,034 to 1,151 ms against 1,027 to 1,160, in four seeds on 128.

| As built, 300 validators | | Sent by each, Mbit/s |
|---|---|---|
| Packets of 1,500 bytes, 0.1% lost | 629/851 | 39 |
| 99 killed, us-east among them, from 3 s after | 1,217/1,472 | 38 |
| 99 pass nothing on | 626/1,448 | 50 |
| 99 write only to crews and the leader | 787/1,353, where it was 927/1,414 | 55, where it was 96 |

**Afterwards, on 300 real validators** with 2% stolen, beside other changes: 615/850 to 1,030 with no fault, and certifying took 138 to 149 ms. The loop still took 31%. With 99 killed, ordering took 810 to 960 ms, where the model has 709, and 6,900 to 8,600 a second were carried. The limit was one host with 41% stolen and 4% idle.

## What failed

| Tried, on 96 | Result |
|---|---|
| No writing to the likely next leader | The same on 128. But on 60, whose crews are of three, the longest wait rose from under 1,300 to 1,746 and 3,769. It stays |
| No duties for each group's slowest eighth | 608/836 against 614/851. With every vote needed, 1,296/1,533 against 1,100/1,376 |
| Cuts twice as large while a quorum queues | 1,675/2,047 against 1,711/2,005, with every vote needed |
| Those two, when the slowest needed one cannot run the load | Receipts a second, in two seeds: 8,531 and 8,080 with neither, 8,550 and 7,992 with larger cuts, 8,527 and 7,526 with no duties, 8,838 and 8,199 with both. Too little for crews that would hold more liars |
| A pace that slows later: at 70% busy, and half as much for lag | 537/756 against 568/798, and 699/962 against 750/1,004 on slower cores. But with every vote needed, 1,962/2,276 against 1,711/2,005. Real hosts were nearer the last |
| Bundles that keep their pace when cuts slow | Between 52 ms worse and 238 better, for up to a tenth more frames |
| Blocks of at most 10 KiB, each to another crew | 635/996 against 645/1,041, with ordinary packets |

**Still to try.** A crew's later members could verify a block only if they must stand in, which would save about 1% of a core. With every vote needed, a round takes 235 ms where the wire takes about 100, presumably since someone's collector has always stopped.
