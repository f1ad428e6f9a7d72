# Checking the promises from outside

The simulator and the audit share their decoders, hashes and assumptions with the validator, so one misreading could hide in
all three. The witness was written from the docs alone, in another language, by a model that wrote none of the validator.
Where the docs gave no bytes (a transfer's arguments, and lists of cuts and balances), it read the Java.

## Design

- **It records raw answers and judges later.** So a check can be corrected and run again on the same faults, and faults can
  come from anyone. A run's record is a few hundred megabytes.
- **The history is read after the faults**, a page from each validator in turn, wiped ones too. Following it live would show
  what was once served, and not what survived.
- **Balances are walked backwards** from proved readings. Going forwards needs the addresses of the genesis, and so 40,000 keys
  derived in Python. The walk must still end at a genesis balance.
- **A sample of BLS signatures is verified,** by a pairing of its own. At first none was, since the standard library has no pairing.
  The well-known binding wraps the validator's own library, and any package would have to be carried to every load machine. Tate's pairing
  done plainly takes 200 lines with its curve, and a third of a second, so 30 are checked. The newest is one, and its hash covers the whole history.
- **The load is stopped, not timed,** since a round lasts as long as its recovery.

## Faults that it found

**A stall fed itself.** First run: 8 validators, on a machine with a load average of 120 to 300 on 32 cores. After a 13 s split
healed, 35 heights were certified in a minute, and then none until the run gave up. Each validator had about 10,000
deployments pending and logged full link queues. A lane whose oldest block had waited 600 ms sent all its blocks, up to 2 MiB,
to everyone, and again every 600 ms. Full queues drop frames, votes and snapshot pieces among them. Starvation set it off, but a slow
link would do the same, and the simulator's links have no bandwidth. The gap now grows by 2 µs for each byte of backlog. In
`resendingABacklogLeavesRoomInTheLinksForVotes`, a backlog of 1.6 MB cost 3.6 MB a second for each peer, and now costs under 1 MB.
Resending only the oldest blocks was considered and not built: a leader passes over a gap, and a slow drain looks like neglect.
The starved run was not reproduced, so this is shown to be a cause of the traffic, and not shown to be the only cause of the stall.

**Old state passed for current.** A validator that woke from a 13 s pause answered `/v1/status` and `/v1/ready` with 200 at a
height 13 s old, because buffered certificates looked like news. A cut-off one answered `/v1/checkpoints/latest` for as long as it
was cut off. Only balances were guarded. None of the three now says ready or latest then. A validator whose clock is over 10 s fast therefore
reports `stale`, but its door stays open.

**After a blackout, the past was certified again and taken for the present.** Checkpoint votes are not logged, so validators that all
restart sign heights again as they replay. A validator counted itself caught up at the first certificate after its consensus was
ready. With 8 validators, two did so at height 4,800, although clients had been shown 4,822. The restart had taken over 10 s, so the
clock rule above made them say `stale`, but for 0.7 s they admitted deployments and served look-ups from the past. The present now starts no lower than what
had been executed by then. A second seed showed the same before the fix.

## Faults found by reading

**Damage could be forgotten.** Opening a log cut off its damaged part and synced that. The mark that says "intact" was deleted
later, after the archive had been opened and replayed. A start that ended in between left a clean, short log that was marked
intact: a silently old disk, made by our own recovery. The log now reports damage before it cuts.

**Only the founder checked the vote keys.** Summed BLS keys are safe only if each owner has proved possession. `genesis` checked
that, and the operators who got its file did not. So the founder could list a key that cancels the others, and certify alone.
`format` now checks. Clients still trust the file, which they must in any case.

**Three liars of eight could have forged a payment.** A busy small committee takes signatures on trust from enough endorsers, and
"enough" was more than a third: 3 of 8. But safety is promised against 3 of 8, since two quorums of 6 share 4. The two counts are equal at
4, 7 and 16, the sizes that had been tried. It now takes as many as could fork history.

**A payer could lose more than it signed for.** The first price on new purses was taken on top of the proved demand, set by others after
the signing, and never returned: up to 3.7 million tokens for each 32-byte argument. `sign` still called the demand a true limit.
A fee now needs a signed `feeMax`.

**The audit had loosened with that change.** It took any `no-room` refusal of an auction as justified, so a ledger that refused them all would
have passed, and it skipped payments that had a fee. A refusal must now quote a price, and any fee on the workload is a violation.

## Read, and found to agree

| Relied on | Checked |
|---|---|
| Syncing | Logs sync the file, and the folder when a segment is new. A sealed file is synced, renamed, and its folder synced. A failed sync halts and is not retried. `strace` on a loaded validator showed 154 `fdatasync`s of the vote log in 4 s, and the folder's `fsync` |
| Netty | Links write only while the channel is writable, between marks of 16 and 48 KiB, and queue the rest under their own ceiling. An API connection stops reading while a request is out of turn. In Netty's source, bytes that wait for TLS count against those marks |
| blst | In its source, `core_verify` checks the group of both key and signature, and the C++ constructor checks a point's length against its flag. 485 short or infinite signatures certified nothing. `add` copes with equal points and infinity, which mending a quorum's key relies on |
| AWS-LC | Its header says that it recomputes the encoded R, which is the cofactorless rule of `vectors/ed25519.txt`. 4,000 random keys, about half off the curve, were refused without an exception, and left the verifier usable |
| Voting | No way was found around one vote for each view, skip against finalize, votes that run ahead across a term, or the fence after a skip |

## After the fixes

One run of `tools/witness/run faults --seed 1`, on one shared machine, was clean: 305,135 deployments, 5,656 heights and 59,439
answers, in 535 s. Within the limit, a new deployment had its receipt at most 1.1 s after each fault began. The victims were random, so
they need not have included the leader. Past the limit, receipts came again 2 s after a pause, 4 s after a split, and 12 s after
all were restarted. With three old disks among eight, the network halted in this run and went on in two earlier ones. That round broke no promise in any of them.

## Coming back with an empty disk

At 833 a second with 2 million purses and the four regions' delays, on one shared machine at a load average of about 100.
Validators were not pinned to a core. Times are from the start of the process.

| Validators | Load so far | Voting | Ready |
|---|---|---|---|
| 8, two wiped | 2 minutes | not noted | 24 s, 25 s |
| 4, one wiped | 10 minutes | 8 s, 9 s | 62 s, 66 s |

The snapshot takes 5 s. The rest is the last ten minutes' receipts, which come 512 KiB to a round trip, from near and far peers in
turn. So a short test flatters this figure. Nearer peers, or several batches in flight, should cut it, and were not tried.

## The checker's own mistakes

- It first required a cut-off validator to stop saying "ready" within 7 s of the cut. A starved one took 8.9 s, as it was still
  certifying earlier heights. The docs promise 5 s from the last certificate, and an age of 10 s. It now checks those two, at all
  times and not only during a fault.
- A round ended when all were ready. After two of four were paused, that came before any new receipt, and the round was credited
  with one from the next. A round now waits for a receipt.
- It took a status of 200 for "ready". When the API began to give a stalled validator's status with 200 and `"ready": false`,
  it reported old state. It now reads the field.
- Its validators first shared one session, and so one share of Linux's scheduler. That made the starvation above worse.

## On 300 validators and real machines

`run faults` on one machine was clean again at `6ccfd7f`, the last commit to change a validator: 294,364 deployments.

On real machines, a first round (two partitions, and a power cut everywhere with 24 wipes, under the peak load) was checked
only by `audit`, which was clean; the witness failed to start. In a second round the witness ran but the load did not, so its own 1,963
deployments were the only traffic. Fourteen of its checks held. **`progress-resumes` failed**: no receipt while Asia was cut off. The
record shows why. The witness first asks each validator in turn whether it is ready, which takes a minute over 300, and the
partition came before it had finished, so it sent nothing until the partition healed. In the first round the majority did go on
through the same partition. That is an explanation and not a clean run. Closing took six minutes.

So the witness now asks a hundred validators at a time, and gives each its own poller, where one that hung had hidden 18 others. Through 300
proxies that imitate a round trip of 240 ms and slow start, in front of 7 validators on a busy machine, it was probing after 3.1 s, and
closed a history of 284,686 deployments in 28 s. It prints when it is probing, and a fault that it did not watch fails the check.
Each load machine runs its own, so no large record has to travel.

### The first clean run there

At `2b442b0`: 300 validators on real machines in four regions, 2 million purses, and 833 a second for 320 s. A witness and a load ran in each region,
outside every partition. Times are the range over the four witnesses.

| Fault, about 16 s each | First new receipt | All victims ready again |
|---|---|---|
| 99 paused | 0.9 to 1.2 s after it began | 10 to 11 s after it ended |
| 99 cut off | 0.5 to 0.7 s after it began | 17 to 18 s |
| 99 killed: 50 given an old disk, 49 none | 0.7 to 1.0 s after it began | 39 to 42 s |
| An even split | 4.9 to 5.8 s after it ended | 9 to 12 s |
| 100 paused | 4.8 to 5.3 s after it ended | 8 to 10 s |
| Power cut on every machine for 7 s, dropping unsynced writes, and 24 disks wiped | 29 s after the restart | 60 to 64 s |

All 22 checks held at all four, over the same 277,668 deployments, and so did the audits. Of the load's 266,560, 9,623 went unserved. Opening took 2 s, and
closing 21 to 30 s. A clean report can also mean that nothing was harmed or asked, so the exchanges were read as well: each cut-off validator
answered during its fault, and each of the 99 and the 24 was seen restoring.

With 100 paused, two more heights were certified in the first 2 s, presumably from votes that had left before the pause. Their cuts were from
before it, within the slack. So some validators said "ready" until 7.3 s into the stall, which is 5 s after their last certificate.

## Upgrading from 0.1.0

Four validators of 0.1.0 with 2 million purses ran the workload at 833 a second, past a snapshot, and were replaced under that load: all stopped, all killed,
or one at a time. One witness watched throughout. After the stop, the rules were switched as the changelog says, and all were killed 8 s past the switch.
Each run ended by wiping one validator. The witness and the new audit, given the old load's record, were clean each time. Every validator proved a receipt from before the upgrade.
The old key files, a built program and a signed payment still worked, and an auction that 0.1.0 had opened took bids and paid. After the switch, a client of 0.1.0 could not read a
receipt with an event, and said so.

The proof checker was rewritten for speed, and a stored cut must be judged the same. On 7.8 million inputs, made by changing bytes of 7,804 generated and
hostile programs, the old and new checkers agreed on every one. They accepted 1.6 million.

## Release 0.2.0 on one machine

Every run of `run faults` on the way to it, each on a shared machine. None broke a promise.

| Commit | Run | Deployments |
|---|---|---|
| `d384258` | 13 validators, so with relays and aggregators; 300 a second; six rounds | 53,796 |
| `b570dc9` | The usual, seed 22 | 397,206 |
| `2818942` | 7 validators at 2,500 a second, the rate that calls for endorsements; five rounds | 318,513 |
| `4a70433` | The usual, seed 24 | 331,799 |
| `c4ec2db`, the release's validator | The usual, seed 25 | 363,187 |

In the last, a new deployment had its receipt within 3.0 s of each fault inside the limit. With three old disks among eight the network
halted at `4a70433`, as it may, and went on in the other two. The witness could not have found the `queue-full` refusals that `c4ec2db`
[mends](merge.md): it does not judge that reason, and its rates fill no queue.

One rehearsal of the script for real machines failed `progress-resumes`, rightly: by a mistake in its paths it had paused all seven validators, and noted two.

## Release 0.2.0 on 300 validators

The same six faults were repeated twice on real machines. All 22 checks held at all four witnesses, and the audits were clean.

| First new receipt, in seconds | `7fc8098` | `c4ec2db` |
|---|---|---|
| After 99 were paused | 3.4 to 8.6 | 3.6 to 3.8 |
| After 99 were cut off | 0.5 to 0.9 | 1.5 to 1.9 |
| After 99 were killed | 1.0 to 1.2 | 0.8 to 1.1 |
| After an even split ended | 4.9 to 5.2 | 4.5 to 5.4 |
| After 100 paused ones woke | 5.1 to 6.6 | 5.1 to 5.4 |
| After the restart from a power cut | 29 | 27 to 28 |
| Deployments in the history | 276,690 | 277,113 |
| Unserved, of the load's 266,560 | 10,829 | 9,261 |

### 99 paused all but stopped the network

The reports were clean, and the load's receipts for each second were not. At `7fc8098`, about 16 heights were certified in the first 14 s of the pause, with two
silences of 4 s. At `c4ec2db` one burst of receipts came after 4 s, and then none for 12 s, until the paused woke. At `2b442b0` the same fault had cost one second.
Nothing was lost or wrong. `progress-resumes` passed because it asks for one receipt during a fault, which is too little: it should bound the longest silence.

The networks had just started, but their p99 had been near 0.5 s for 15 s. The cause was not found. A guess from reading: the leader was among the
paused in these two runs. A paused validator's links stay up, so a new leader, who has had no reports, counts it as present and draws it as a relay.
Then about 37% of ballots lose both relays of some region, while every vote is needed, and a term can time out before its leader learns who is there.
To test that, pause 99 with and without the leader, and read `skip_votes` and `appeals`. Eight validators use no relays, so `run faults` cannot show it.

The schedule pauses every third validator, and with Asia remote those include the leaders of three terms in a row, which explains the first 4 s. The silence after
that did not show on consensus's simulated cores: with 99 of 300 silent and three such leaders, six seeds all resumed in 4 to 7 s and went on. Having a new leader draw its
relays from those who voted to skip gave 4 to 8 s on the same seeds, so it was not kept. The next step is the real fault again, with the validators' metrics and logs kept.
A second suspect is [the pace](strain.md): the late certificates of that one burst slow it, which also puts off the appeals and resent cuts that get round dead relays.

It was later [explained and mended](pauses.md).

## How long a silence may be

`progress-resumes` asked for one receipt during a fault, and so passed a burst followed by 12 s of silence. These bounds replace that.
They were fixed before any run was judged by them.

The target for a third killed is that finality resumes in 5 s, and then the p99 is at most 2 s. The rest follows from it.

| Question | Answer | Why |
|---|---|---|
| How long until receipts resume? | 5 s | The target. A silence that ends within those 5 s is part of resuming, even after a burst |
| And each later silence? | 2 s | In a fault of some seconds, a longer one puts more than 1% of waits over 2 s |
| More for a pause or a cut, which breaks no link? | No | A user cannot tell them from a kill. Finding out takes one timeout, and 5 s has room for it |
| More for several silent leaders in a row? | 1 s for each after the third at the start, and after the first later on | Only a timeout finds each out. By those of 0.2.0, with 0.3 s for a round of skip votes, the first costs 1.3 s, the next two 0.9 and 1.0, and a receipt 0.6: 3.8 s. A later term's end meets one at 0.75 s |
| More for killed leaders, or for live ones who are skipped? | No | A broken link needs no timeout, and skipping a live leader is the fault that is looked for |
| At most? | Under 10 s | So that nothing passes which the old check failed |
| Until when? | Until 2 s before the next fault is wholly in force | The victims' return must not stall the rest. At first this ended when they were ready, and the p99 with the fault; a review planted a stall that passed, and both were widened |

A trickle would pass any bound on silence. So `waits-recover` holds the load's p99 to the same 2 s, from the moment at which finality is due.
That is fair to silent victims too, since the client passes over one after 0.7 s, or 1.2 s if it had admitted the deployment.

A receipt breaks a silence only if its deployment was signed after the fault began, and its height is the highest yet. Otherwise a look-up of an
old receipt would count. The silent leaders are counted from the views that validators report, not from what the fault aimed at.

## Thirteen validators, and faults aimed at the leaders

Eight validators use no relays, and random victims often miss the leader. Thirteen is the smallest committee with relays and no spare vote.
The leader comes from the `view` metric and the documented order, and the report shows whose terms really ended. All runs here are at
833 a second on 10 cores of a shared machine, with 4 of 13 out. The table has each round's longest silence, in seconds.

| Victims | 0.2.0, seeds 31 and 32 | `137d2c7`, seed 33 |
|---|---|---|
| Paused, with three or four leaders in a row | 5.0, 5.8, 6.1, 6.7, 11.9 | 2.3, 2.5, 2.7 |
| Cut off, the same | 6.2, 6.4, 7.0 | 2.1, 2.3 |
| Paused, at random | 10.5 after a burst, 10.9 | 1.1, 2.0 |
| Cut off, at random | 6.3, 10.0 | 0.8, 2.1 |
| Killed, with three leaders | 1.3, 3.5 | 1.2 |

The old check would have passed every one. The new ones found three faults, which [were mended](pauses.md).

**Silent validators had live leaders skipped,** as on 300. With two of one region's four paused, four live leaders in a row each got six or
seven views notarized, and lost the term before the votes to finalize had gathered. One cut-off cost 10 s with no leader among its victims.

**Returning validators stalled the rest.** From 10 to 20 s after four were started again, while they were linked and still replaying, there were
silences of 3.3 to 7.9 s in three rounds of one run. Only the watch after a fault's end shows this.

**A blackout could halt the network for good.** In a rehearsal for real machines, 16 validators were killed at once and 5 wiped. Six minutes later all
were still asking each other for one cut's blocks. The last final cuts were only in the vote logs. Their blocks were loaded at the start, and dropped
after 10 s by each validator that still had over 256 cuts to replay before them. The wipes had no part in it. The same disks recovered in 30 s on six cores, and
halted again on three. Earlier blackouts had passed, on 300 too, so `blackout-late` now picks the moment with the most to replay.

### Promises that had no check

| Promise | What could have passed | Now |
|---|---|---|
| One history gives one state | A validator that differs hides it and rebuilds, so a drift in a minority left no wrong answer | `no-drift` |
| A cut's time is held to clocks | Only old times were looked for | `nothing-from-the-future` |
| A window has a start, and an id names its network | No probe was early, or for another network or epoch | `time-goes-forward`, `only-owners-spend` |
| A cursor works on any validator | Only first pages were read | `pages-leave-nothing-out` |
| An empty disk is back in 60 s | Two minutes were allowed, and only by the driver | `serves-again` |

Two mistakes of the checker's own came out. A poll of balances waits all through a stall, and held up that validator's other polls, so stalls were
the least watched times. And a starting validator's metrics have no view, which ended the first run before it had read the history.

### After the fixes, at `27a76f6`

| Run | Longest silence within the limit | Worst p99 | Deployments | |
|---|---|---|---|---|
| The usual, seed 34 | 2.3 s, and no later one over 0.9 s | 1,967 ms | 620,174 | clean |
| 8 validators, six rounds, seed 35 | 2.2 s | 981 ms | 154,844 | clean |

The 16 halted disks recovered in 50 s on three cores.

The p99 has little to spare just after a cut-off heals: 1,889 and 1,967 ms here. Judged again with the wider watch, the run at `137d2c7` fails `waits-recover` twice,
with 2,007 ms after a healing and 2,356 while damaged validators came back. The slow ones after a healing were sent in its first 4 s, and answered on a second
attempt.

The cause was a returning validator's old blocks. Its lane holds about 110, which the leader often passes over, and it proposed them again one at a time, ahead of all new ones.
For about 3 s its clients were served only by their copies. Now one old and one new go out each turn (`5343307`). In `HealingTest`'s simulation the p99 after a healing fell from
979 to 1,544 ms, over three seeds, to 491. With 13 real validators, 2 healings of 4 had that tail before, and none of 8 after. Single seconds just after a healing still reach 1.8 s on full cores.

### At `0d32e5f`, by another checker

Seeds 41, 42 and 43 ran once each, with 13, 8 and 31 validators, and were clean over 401,626, 142,328 and 40,224 deployments. The longest silences within the limit were 2.4, 2.1 and 2.7 s.
None of their blackouts replayed slowly enough to meet the old halt. Single deployments sent as a partition began waited up to 8.9 s, which no check bounds.
Later runs had 4.2, 5.3, 6.0 and 6.6 s, and those were the client's doing. A cut-off validator admits for 5 s, the client's timer doubles from 1.2 s, and a copy with no credit is put off.
Suspecting a validator that admits and gives no receipts, while others do, should cure it. That was not built.

## Release 0.3.0 on real machines

Only 100 validators could be afforded: 12 machines of 8 cores in four regions, so 8 or 9 to a machine, with 2 million purses and 833 a second. One more machine, with no delay to any region,
ran the load and the witness. Both runs had the same seed. Times are in seconds.

| First new receipt | `a9bc552` | `5fafd56` |
|---|---|---|
| After 33 were paused, three or four leaders in a row among them | 3.7, 2.8 | 2.5, 2.3 |
| After 33 were cut off | 0.8 | 1.5 |
| After 33 were killed | 1.2 | 1.4 |
| After an even split ended | 4.7 | 4.3 |
| After 34 paused ones woke | 3.7 | 3.8 |
| After the restart from a power cut | 42 | 33 |
| Deployments in the history | 300,834 | 324,363 |
| Unserved by the load | 28,175 | 18,980 |
| Killed validators that did not serve again in 60 s | **13** | **4** |

The audits were clean, and 25 checks of 26 held in both. **`serves-again` failed in both.** The killed were a whole region and eight more, with old or empty disks. The eight, each among running
neighbours, served again in 7 to 26 s. The region's 25 all started at once on 24 cores, with cold compilers. The present costs such a validator half a core, so little is left for replay, and each second wasted
at the start costs two or three.

**The first plan was wrong, and that was not the whole story.** Its split began 45 s into the minute, and no one may claim the present during a split. We took that for the cause, since all were voting by 49 s.
A reviewer pointed out that they had caught up only because the split had stopped the chain, and projected up to 76 s without it. So the plan now leaves the whole minute, with nothing else changed, and the system was mended before it ran.

| Waste | Mended by | Shown |
|---|---|---|
| An old disk's own snapshot was read for 9 s, and then dropped for a peer's | Asking peers meanwhile, and abandoning it (`5fafd56`) | On the two slowest machines, eight old disks of nine began to replay 17 to 18 s after the restart, where they had taken 20 to 29 s. The machines were not the same ones. With two validators on one core, after 24 s in place of 50 |
| Old receipts were fetched during the replay | Waiting for the present (`5fafd56`) | Not measured apart |
| Peers had pinned different seconds, so none had enough servers. Seven validators fell back to a stale snapshot on disk, and then fetched a second | Trying the one that most offer first (`10e045f`). That let a liar in, and took [two more changes](slow-snapshots.md) | **In the simulator only** |

The four that were late in the second run were all among those seven. They were voting at 60 to 62 s, just as the split began. Their neighbours who fetched once served at 43 to 55 s, which leaves
little to spare. Asking earlier, as `5fafd56` does, may itself have made peers disagree more often. On half a core each, neither `0d32e5f` nor `5fafd56` caught up within 100 s.

## Found by a last reading

**One wrong digit lost a payment,** with exit code 0 and a receipt that said executed. An address has no checksum, and the docs only warned. A mistyped one has no tokens, so `transfer` and `deploy` now read the certified
balance first, and refuse an empty address without `--new-address` (`3bc7bd7`). That breaks scripts that pay new addresses in digits, which we accepted since a warning comes too late. A checksum would also cover lists, `--out` and the client
libraries, but changes how every address is written. It was not built.

**A few small requests could have every upload dropped.** A head counts for up to 160 times its bytes, and connections were dropped by phase alone, those that wait for a receipt last. By arithmetic, twenty waiting requests
of 8 KB filled the API's 24 MiB. Heavy heads and pipelines now go first (`342338b`).

**Syncing the first balances synced every 8 KiB.** Writing 70 MiB took 2.6 s that way, and 0.08 s with one sync at the end (`e597647`).

## The last check, at `42b7eb8`

A model that wrote none of the code ran each once, on one machine, at 833 a second. All 26 checks held in each witness run. Times are of faults within the limit.

| Run | Deployments | Longest silence | Worst p99 | Slowest to serve again, and to be ready |
|---|---|---|---|---|
| 13 validators, all rounds, seed 71 | 594,227 | 2.2 s | 1,730 ms | 18 s, 71 s |
| 8 validators, all rounds, seed 72 | 489,449 | 2.1 s | 757 ms | 12 s, 55 s |
| 31 validators, six rounds, seed 73 | 162,317 | 2.6 s | 1,536 ms | 19 s, 21 s |
| 4 validators of 0.2.0, upgraded in turn, with a wipe and the change of rules; audited | 149,940 | 0.9 s | 850 ms | ready in 13 s |

No start fetched more than one snapshot, in 113 fetches. In nine, the validator had read its own snapshot to the end first. Deployments sent as a cut-off began waited up to 6.7 s.
After bits were flipped in its history, one validator said that it was ready for 28 s before it met the damage and fetched that part again. It gave no wrong answer. A wiped validator of 0.2.0 fetching from 0.3.0 was not tried.

**This commit has not run on real machines.** The last that did is `5fafd56`, where `serves-again` failed.

## State on disk and rules 4: the first check

A model that wrote none of the changes brought the witness up to them, and ran it once on each commit below. The machine had 32 cores and was shared, so the load average is given, and times are upper bounds.

It gained six checks: `runs-are-linked`, `values-are-as-sent`, `deposits-come-back`, `gaps-are-filled`, `rules-go-forward` and `no-alarm`. A receipt must now be kept for an hour, not ten minutes. Four things had gone soft with the product:

| Had become | Now |
|---|---|
| `tear` and `corrupt` could hit only the zeros that the vote log reserves | They aim at what is written |
| One flipped bit in the state's log mostly lands in dead nodes | `corrupt-state` and `rot` flip one in each 64 KiB |
| The mark beside the key shows up every `rollback` before peers are asked | `rollback-with-mark`, and the round past the limit, restore the mark too |
| A short receipt could break a silence in which no quorum certified | Only full ones count |

| Commit | Run | Load average | Deployments | Found |
|---|---|---|---|---|
| `190b4a8` | 7 validators, 2 million purses, 500 a second, the witness as it was | 28 to 126 | no history read | **A halt**, in the tenth round |
| `190b4a8` | 4 of 0.3.0, upgraded in turn among wipes, an old disk and a blackout; all killed as the rules switched; 200 a second | 87 to 127 | 66,283 | Clean |
| `190b4a8` | 7 validators, 10 million purses, 300 a second and 15% of the mix; ten rounds on disks | 46 to 123 | 299,882 | **Six runs shown in part** |
| `7e84032` | 13 validators, 1 million purses, 150 a second and 5% of the mix; eleven rounds | 65 to 116 | 76,073 | Three more such runs, and **a silence of 5.2 s** |
| `eb83388` | 8 validators, 2 million purses, 200 a second and 10% of the mix; every round, and past the limit | 42 to 106 | 230,055 | **A silence of 11 s**, with a p99 of 6.8 s |
| `980fe65` | The same network and seed; five rounds of `corrupt`, among three others | 32 to 49 | 52,070 | Clean |

**A halt with four whole states alive.** Bits were flipped on a disk, and its validator came back and said that it was ready, since a start no longer reads the state. Then two others of seven were wiped, and then the first
met its damage. That is one too many out, and should cost only time. But a stalled network pins no live snapshot, and a snapshot on disks was fetched only if more peers offered it than can lie. Earlier rounds
had left the four with four different heights, none on more than two, so no one fetched anything until the run gave up two minutes later. Now one that cannot go on otherwise tries a random peer's newest after 6 s. A head
is certified, so the rule of many offers had only ever saved time. Going through the heights from the top was considered, and dropped since liars could choose that order.

**Ready, with damage yet to be met.** That was the halt's first cause. A start now reads the state once in the background. My first version rested nine-tenths of the time, and under this load took 17 s to reach a flipped bit, one second
before four others were killed. The network stalled for 5.2 s, and in the next run for 11 s, and recovered by itself. No silence here was put down to the load alone. The scrub now does not rest for the first 3 s (`f35bf8e`). Holding `ready` back until the end would close the hole, and was not built: by arithmetic a cold 3 GB takes many minutes, at each step of a rolling restart.
So a large state keeps this limit, and [the promises](../docs/promises.md#the-fault-limit) say so.

**A run shown in part.** A validator that was still fetching old receipts left `wholeRun` out of its JSON, although it held every receipt of the run, so a reader saw only the last cut's events and no debit. The page that it needed reached the bottom of its
history, and such pages were withheld as perhaps incomplete. One that reaches its deployment's first receipt is now given.

### Read against what it relies on

| Relied on | Found |
|---|---|
| Room reserved in the vote log | It writes zeros and syncs them. It does not call `fallocate`, whose unwritten extents would leave each later `fdatasync` metadata to write. A segment ends only when records fill it, so zeros never lie between two. Zeros pass for an empty record at one position in 2³², where the header's seal is 0; a start exactly there would refuse the log. That was left |
| `posix_fadvise` | The constants are Linux's on both processors, errors come back as values and are ignored, and a failed `open` gives only `EBADF`. Each segment holds a second descriptor, which the manual's sizing now counts |
| Bech32m | The generator, the constant, the limit of 90, mixed case and padding are BIP-350's and BIP-173's |
| The API's thread | Routes reach the validator only through its loop, and answers return in order. The status is a copy that turns `stale` after 2 s without renewal. Metrics are read unsynchronized, as documented |
| The mark beside the key | It is written only for votes that are synced, and is not synced itself, so a power cut can only make it prove less |

The sources were the manual page of `fdatasync`, the kernel's headers, and other implementations of Bech32m. Netty's source was not read again.

## The second check, at `f2934ca`

Its validator is that of `81cb1b8`. Each run was made once, beside one another and the test suite, so the machine was no quieter. **None was clean.**

| Run | Load average | Deployments | Broke |
|---|---|---|---|
| 7 validators, 150 a second and 5% of the mix; three handovers, among kills, wipes, old disks and a blackout | 55 to 75 | 57,272 | `silent-until-caught-up`, and both bounds on silence and waits at each handover |
| 4 of 0.3.0, upgraded in turn at 200 a second; all killed as the rules switched | 65 to 76 | 55,337 | `waits-recover` once: 2,378 ms while one was upgraded |
| 13 validators, 2 million purses, 400 a second and 10% of the mix; every round | 42 to 75 | 647,406 | `serves-again`: two of four old disks took over 60 s; all four were ready at 63 s. The other 31 checks held, with no silence over 2.8 s within the limit |

**Stale, and never caught up.** A validator that was dead during a handover turned `stale` as soon as it heard of it. A stale one serves look-ups, so for 3 s it gave its status at an old height and did not know saved receipts.
It now stays closed (`e807cb1`). One more run of `handover-missed` on 7 real validators, at 150 a second, then held all 2,111 checks of that promise, and broke only the bound on silence, with 3.6 s.

**A handover stops receipts** for 3.3, 4.0 and 6.2 s. That is not mended, and the bounds were not widened for it.

**Returns were slower than in the first check.** Of 13, killed validators were ready after 30 to 37 s, and wiped ones after 62 to 117 s, with all old receipts. Earlier they had taken 14 s and 10 to 24 s, but with half the purses, under half the rate and a shorter history. Each starting validator took
about 1.5 cores, with 5 to 8 s of warming up vectors, and the machine had none to spare. Load and a slower start were not told apart. Nor was the p99 of the upgrade explained.

The run with 10 million purses was not repeated on this commit.

## The last check of 0.4.0

A model that wrote none of the validator, but for the repairs that came of [its own review](short-receipts.md#the-review), ran each once. They had 16 cores of a shared machine, whose other 16 were busy, 2 million purses
and the regions' delays. The load was 833 a second, and a share of the mix. **No run had a wrong answer or a lost receipt. Three of seven failed on time.** Times are of faults within the limit.

| Commit | Validators, mix, seed | Rounds | Deployments | Longest silence, worst p99 | |
|---|---|---|---|---|---|
| `61d9d924` | 13, 15%, 201 | The first 18 of the usual 21 | 730,773 | 3.4 s, 1,248 ms | **Given up** in the 18th. All 32 checks held afterwards |
| `61d9d924` | 13, 10%, 102 | Six of four real liars, the leader among them: 18 lies | 172,992 | 1.9 s, 1,828 ms | Clean |
| `61d9d924` | 13, 15%, 202 | Two handovers, one missed by four; a wipe and a blackout | 107,035 | 2.9 s, 2,517 ms | **The first handover** broke both bounds |
| `61d9d924` | 7 of 0.3.0, at 400 a second with no mix, 203 | Upgraded in turn, all killed at the switch, then a wipe | 44,991 | 1.2 s, 643 ms | Clean |
| `61d9d924` | 8, the whole mix, 204 | A kill and a cut-off | 181,060 | 2.2 s, 1,603 ms | Clean |
| `0fc48bb9` | 13, 10%, 102 | The liars again, and a handover | 184,473 | 4.7 s, 5,772 ms | **Two liars in a row, and the handover** |
| `0fc48bb9` | The same | The first round of liars alone | 37,641 | 2.2 s, 1,809 ms | Clean, with another leader |

**Wiped validators were not ready in two minutes.** After a blackout that also wiped four, they served the present, and fetched eleven minutes of old receipts at about 90 heights a second. The last had 300 heights to go when
the witness gave up, so it read no history, and `blackout-late`, `wipe-one`, `rot` and the rounds past the limit did not run. Its disks were started again, and the closing reads were made by hand and checked with the record.
A wipe took 19 s early in a run and 46 s after five minutes, so the time grows with the history, as the promises say.

**Lying leaders in a row add up.** A censoring leader lost its term after 2 s. The next was a liar too, whose blocks were invalid, and its term passed with no cut in 3 s more. The witness allows for silent leaders in a row, and not for lying ones,
and its bound was left so. The same pair led in a run at `63fe90b8`, with a silence of 4.5 s. The same seed meets other leaders from run to run, since terms pass with the clock.

**A handover still stops receipts** for 1.8 to 3.1 s on 13 validators, where 2 s are allowed.

### Found on the way

| By | Found | Now |
|---|---|---|
| The first real liars | A leader that withheld blocks kept its term, with a p99 of 6.3 s | It is replaced: 1.2 to 1.8 s |
| The suite's process tests on two cores | A validator that joined with an empty disk divided by zero, and halted | Mended in `f7c31049` |
| One TypeScript process at the peak | It fell 9 s behind once short receipts were the default | [It takes the full form when busy](short-receipts.md#in-typescript) |
| A mistake of the witness's | A page of history that has read its fill ends between two receipts, which it took for a gap | It follows the page's own cursor |

Not run here: a full ledger, a real power cut, twins or a wrong clock as real processes, and a committee that gains or loses a member under the witness. [The run on 300](real-machines.md) used the same witness, but was not made by the same model.

### Tests that were replaced

Those of consensus, the machine and deposits are as strict as before. The door's are stricter than earlier in this release, but four bounds stay looser than in 0.3.0, since honest traffic of the same shape must now have room.

| Bound | 0.3.0 | Now |
|---|---|---|
| Refusals that a flood gets in | 350 | 600 |
| Deployments of one payer | 700 to 1,200 | 1,200 to 1,800 |
| A flood of long runs, µs a second | 100,000 | 154,000, and only its dear ones count |
| A flood that reconnects | 70,000 | The same, but only its large ones count |
