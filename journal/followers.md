# Followers

## The problem

A node needed a seat, so every read and stream landed on a machine that votes, and receipts lasted about two hours. A model tester saw balance reads take over 10 s beside 9,000 slow readers.

## The seam

`Validator` used about twenty methods of `Consensus`. Ten are all that the ledger needs, and they are now `Ordering`. The rest concern a voter, and have a non-voter's answer as their default.
`Role` holds what differs: consensus and the switcher, or the feed and the forwarder. Other parts reach it through `Validator`, and none keeps it. It is still fixed for a `Validator`'s life, since the committee is too.

## Choices

| Question | Chosen | Not chosen, and why. None of these was built |
|---|---|---|
| What is fed | Certified cuts. One pairing covers a page of up to 32, and a follower never holds a result that awaits a certificate, so a balance takes no round of votes | Final cuts, ahead of their certificates, as the first design had it: two pairings a cut, to save one run of a cut. The whole lag measured 40 ms at the median |
| Transport | Requests to the API, held for up to 1 s. No new port or key, and proxies and TLS work as they are | A port for listed followers. A password in the source's URL does that job: see [below](#listed-followers) |
| Two sources | Both are asked for every cut, and the slower copy costs no check | One for cuts and one for heights halves the bytes, but a paused source then costs a timeout |
| Snapshots, history | The validators' own frames and fetchers, with sources as peers. `Census` says how far peers' word goes. A follower draws one source's offer at random, since all but one may lie | Mapping sources onto the committee's seats would have made one liar look like a quorum |
| Forwarding | The follower's own door checks first, so only the follower's certified state gives a final answer, and no client's junk spoils its connection's record at a validator | Passing bodies through |
| Returning validators | `Detour` puts a request to a follower, and hands the answer over as the peer's | Followers as further peers: every count of offers and denials would need to know them |

## Wrong guesses

- **Ready at the first recent page.** An empty follower got that page while it was still choosing between the genesis and a snapshot, called itself ready seconds behind, and turned a payment away. A page now counts only once there is a ledger.
- **A follower may join as a lost disk.** It is safe, and one in five worked. A model tester added two to four, and the network stopped: see [the bug](bugs/joining-followers-stall.md).
- **Validators need not serve an ended epoch.** A follower's last page came 2 ms after the first refused connection. One a little later would have left a gap in an archive, so the last cuts now pass to the next epoch.

## Joining

A joiner may have a formatted vote log only if its key has never voted. Only the first and the last of these were built.

| Evidence | Verdict |
|---|---|
| Its disk saw the present before the epoch began, by its clock (up to `c437f179`) | A slow clock and stale sources forge it, and a late joiner lacks it: [both were shown](bugs/slow-clock-joins-twice.md) in the simulator |
| A quorum answers a fresh nonce in the old epoch, as the first design had it | It needs no clock, but a follower must reach 201 of 300 APIs, and a late joiner still stalls the committee |
| A lost disk may join a skip that others have cast | Safe only with as many skips as a quorum, when the committee has no slack |
| **The key's own past** | `validator-key` leaves a mark that names the key file's inode and birth. Any start durably deletes it first, and a follower that found it is formatted. From there the members' rule holds unchanged |

A backup of the new folder, which `validator-key` itself advises, has a mark that does not count. What remains is what `format` has too: an image of the machine, or the first folder of a key that has since run elsewhere, is an old disk.
A joiner never skips the fence, so any peer that holds a vote of its key still shows it up.

## Readers

`tools/readers`: four validators with the regions' delays, 833 deployments a second for 20 s a phase, audited. One run each. In the first two rows each validator had one quiet core and each of two followers four,
while the generators shared a machine with a load average near 100.

| Readers | Result | The load's p99, alone and beside |
|---|---|---|
| Balances, receipts and views in equal parts, 64 connections to each follower | 22,056 a second, p99 of 20 ms, none failed | 512, 482 |
| 19,000 streams | Lag of 40 ms at the median, 86 at the p99; none lost | 1,347, 470. The first was disturbed, and says nothing |
| One follower on the shared machine | 10,602 a second. The bulk worker took 47% of a core, the API 40% | 474, 594 |

In those runs the reads' statuses were counted, and their proofs not verified. The witness now verifies every answer afterwards: in a small run on the shared machine, all 60,936 held. The receipts were those of 20 s of history, so the files were in memory. The machine allows a process 20,000 open files, so 40,000 streams were not tried.
Two changes came before the first run, and were not timed apart: a follower's budget for reads is ten times a validator's, and errands go to a worker up to 32 at a time.
What limits it next is that budget, and then a receipt's look-up, which decodes its whole cut and builds its tree.

### With every answer verified

A model tester ran it again on twelve reserved cores: one for each validator, and four for each follower, which the generators shared. There were 200,000 purses. Each row is one run with new seeds, and every audit was clean.

| Readers | The rest of the machine's load | Result | The load's p99, alone and beside |
|---|---|---|---|
| Reads, at `3054e8ce` | 67 | 12,124 a second, p99 of 55 ms. All 243,214 held | 539, 469 |
| Reads, with the look-up below | 30 | **21,605** a second, p99 of 25 ms. All 433,446 held | 458, 475 |
| 26,000 streams on 26,000 connections, at `3054e8ce` | 42 | Lag of 89 ms at the p99 on one follower, and 24 on the other; none lost | 445, 434 |

The witness verifies afterwards, and not as they come. It holds each balance and receipt to one chain of checkpoints, whose newest signature it checks. A third are views, which have no proof and are compared with a validator's.
An earlier run gave no figure, since [the witness crashed](bugs/witness-overflows-on-a-balance.md).

A look-up decoded its cut, and then encoded it twice: for the tree, and to weigh it. It now hashes the stored bytes. On one follower of the shared machine, new, old and new in turn, the bulk worker took 28 and 31, 46 and 45, and 28 and 34 µs a read.
That is its gain by itself. Most of the step between the first two rows is probably the machine's: the old build served 10,000 a second from one follower in a calm minute, and took 123 µs a read in a busy one.
The limit is now the API's budget for reads, at about 11,000 a second for each follower.

**40,000 streams on two followers cannot each have a connection under this limit on open files.**
With 20,000 files a follower takes 13,260 streams, and keeps the rest for other clients and its own files. Of 14,000 it held just so many, and its log asked for a limit of 76,047.
The 26,000 belonged to two clients, one for each follower. A route that follows many subjects would let a gateway hold more, but not 40,000 separate users. It was not built.

### On release 0.6.0

`c85f6f3f`, with the same twelve cores and 2 million purses. The rest of the machine had a load of 90 to 140. Each row is one run of 20 s beside 833 plain deployments a second, with new seeds, and no audit found a violation.

| Readers | Result at each follower | The load's p99, alone and beside |
|---|---|---|
| 40,000 streams on [40 connections](shared-connections.md) (`--streams 40000 --sharing 1000`) | p99 lag of 93 and 47 ms; none lost | 476, 463 |
| Again | 47 and 138; none lost | 472, 482 |
| Reads, with balances of 200,000 more purses from all over the ledger (`--spread 200000`) | 6,085 and 5,724 a second: **11,808**. All 236,641 held | 480, 515 |
| Again | 6,300 and 6,551: **12,851**. All 257,611 held | 468, 458 |

The first run's early part shared its cores with the end of another test. The streams came from two clients, as they would from two proxies.

**Reads miss 20,000.** The 21,605 above read only purses that the load had just moved, in a tenth of the ledger. With 2 million purses, such reads gave 16,595 and 18,964 at `46afda96`, untrained.
No thread was full: the bulk worker took 57% of a core and the API 38%. So the limit was how long each of 64 connections waited, 11 ms at the median, on cores that the generators shared.
Where that wait arises was not found, and more connections were not tried.

## Slow readers

9,000 streams that no one reads, half of `/v1/live` and half of busy purses from the genesis, beside 1,000 prompt ones, on one validator of the shared machine (`--followers 0 --streams 1000 --slow 9000`):

| | A balance, at most | Prompt streams' p99 lag | Lost |
|---|---|---|---|
| Before | 6,894 ms | 6,285 ms | 6 |
| After | 249 ms | 54 ms | 0 |

Turns were fair by connection, so a prompt reader had one share in 4,500. And the kernel took megabytes for each socket, so a reader who read nothing was served as fast as any. Four changes went in together:
streams that are behind, and `/v1/live`, have budgets of their own; the kernel holds 16 KiB unsent; stalled answers give up memory first; and a stream that waits 5 s for the disk is ended.

The same on a follower, with all processes on six reserved cores: a balance took at most 430 ms, and prompt streams lagged by 176 at the p99. On an overloaded machine, where the load's p99 was 3.2 s with no reader, those were 5,606 and 203.

## Archives

A shelf of 20 million made-up receipts, 42 to a cut, took 3.2 GB with its indexes. With its files dropped from the page cache, 2,000 look-ups at random took 3 ms at the median, 26 at the p99 and 117 at most, and each proof was verified.
That is the shelf alone, without HTTP, on the busy machine. Deflating each cut's receipts saved a third of a real devnet's at 100 a second. They are mostly hashes, so more would take a dictionary of purses and programs.
Built again with the present look-up, and deflated to 1.3 GB, two such runs gave 1.4 and 1.7 ms at the median, 17 and 11 at the p99, and 119 and 62 at most.

A real one then did. A lone validator with `archive` ran the services workload until it held 20,923,186 receipts, in 8.8 GiB with its state. It was filled at `46afda96`, not audited, and restarted at `c85f6f3f`.
Twice, with its files dropped from the page cache, one client asked over HTTP for 1,500 ids drawn from the whole history, on a machine with a load of 90. They took 9 ms at the median, 32 and 34 at the p99, and 47 and 191 at most.
Each receipt had the id and height that its sender had recorded, and a path to its checkpoint, whose signature was not checked. A follower's archive of that size was not tried.

Only followers compress receipts, since 0.5.0 would take such a file for damage, and a validator may have to go back to it.

A gap in an archive's cuts is filled with the feed's own pages, since a page proves itself to the committee of its height. A source that lacks a cut says where its own begin again, so two with a part each make a whole.
Bisecting for that height would need no new field, but misses an island. Gaps are found from the files' directories, 64 at a time, and are not noted on the disk, where a note could disagree with them.
On real processes a late archive got heights 339 to 506 from validators, and the rest, across a handover, from another archive over TLS. It was then replayed from the genesis.
Damage inside a file [becomes a gap too](bugs/damaged-cuts-only-logged.md), and an archive [keeps its cuts while it votes](bugs/joining-archive-drops-cuts.md).

## Listed followers

Strangers could use up four things: the API's share for feeds, the feeder's bytes, its waiting places, and the turn at the disk. Listed followers have a second of each, so a source's worst cost is twice what it was.
A turn for each connection would favour whoever opens the most. A signature by the follower's key would let a stranger make the source verify, and a source could replay it elsewhere.
In the simulator a listed follower stays within 50 ms of its source beside 4,000 strangers' requests a second. They still share the API's limits on connections and memory.

## Whose lie it was

`Detour` hands a follower's answer over as a peer's. So a false one dropped that peer from the transfer, and counted as its failure in `Denials`, where two let a gap be given up without it.
A false list of changes counted as no lie at all, and rested a peer for 4 s each time. Now `Detour` remembers who gave which content, and whoever finds it false asks the network first.

## Checks

`sim --contracts followers` passed seeds 1 to 40. It catches a follower that runs a cut which its certificate does not name, one that keeps forwarding to a source that swallows, and one that joins with a formatted log after a wipe.
`tools/witness/run followers` was clean over eleven rounds at 200 a second, and caught a build that passed a source's refusal on as `expired`.
After the changes to joining, gaps and budgets it was clean again, with four validators and seed 17478: 56,175 answers.
So it was after the repair of damaged cuts, with services and seed 61907: 61,154 answers.

A model tester added three followers to four validators under load: one killed and restarted before the handover, one with a copied key and `--format` that was paused across it, and one that was down.
With two founders then killed, a payment needed all three, and went through. `--format` was refused on a used folder, and on a wiped one whose key had voted.
