# Changing the committee inside the running process

## The problem

A handover was [a restart](changing-the-committee.md): save the state, close the API, the loop and the data folder, and open them again. Receipts [stopped for 4.2 s](bugs/handover-pause.md) on 300 validators, pending deployments were withdrawn, and every client connected anew.
A change also held every seat and every approval, so about 550 validators filled a block.

## What is replaced

`Epoch` holds all that ends with a committee: consensus or the feed, the peers, the succession and the fork watch. Consensus runs on a `ScopedLoop`, so closing that ends its timers and jobs with no word to its parts.
The move is one task of the loop. An asynchronous one was weighed, and dropped: damage, a fetch or a frame could then meet a validator between epochs.

The door's measure of load starts afresh, as it did. A node that changes role or address opens its API anew, since a follower's limits are not a validator's.

## A crash before the save

| Option | |
|---|---|
| Record the new epoch at once, and replay across the boundary | A second way to replay, with two committees in one run |
| **Record it only after the save** | Chosen. A restart replays the old epoch and moves on again, by the path that old folders need anyway |

The second move must not format the vote log again. A note beside the old cuts, synced before any vote, forbids that. It holds the handover, or a network that had wholly crashed would take the old epoch for the present.

That was wrong twice at first: [the record trusted a snapshot that the replay then deleted](bugs/epoch-recorded-on-a-doomed-snapshot.md), and [an unrecorded epoch's end was signed](bugs/quick-changes-lose-the-state.md). The existing stories passed with both.

## Links

A validator used to wait for each peer's hello, and then to hear a quorum. Now a link stops reading at a farewell until its own side has moved, so frames may follow at once. Peers of 0.5.0 drop such frames, and are still waited for.
Whoever moves first sends everyone the last certificate. The regions' delays moved into the link, since a farewell overtook frames that were still held.

## The difference

From rules 6 a change lists new seats, runs of kept ones, the lineup's hash and one sum of votes. Handovers keep their format, so older clients follow.
The first guess was that a swap is always 1 KiB. But no one has agreed on the founders' addresses or proofs of possession, so a first change carries them all.

| One swap | Whole | Difference |
|---|---|---|
| Bytes, 1,000 validators | 281,602 with short addresses | under 100 KiB at first, then under 1 KiB |
| CPU to check, 300: cold; warm | 165 ms; 10.5 | 6.8; 2.9 |
| The same, 1,000 | 264; 36 | 12; 7.7 |

The whole was checked first, so its cold figure includes loading classes.

## Measured

**Real processes:** `tools/handover-pause`, on six cores that also ran the load and the operators' commands, with the regions' delays. Each row is one audited run of four changes, with none unserved. Times are in ms.

| Validators, rate, seed | Build | Longest silence | Worst second's p99 | The run's p99 | Failed over |
|---|---|---|---|---|---|
| 4, 833, 3701 | `3054e8ce` | 888 | 2,849 | 2,063 | 3,949 |
| | in place | 683 | 1,121 | 812 | 851 |
| 13, 300, 3702 | `3054e8ce` | 1,002 | 3,451 | 2,055 | 1,447 |
| | in place | **2,727** | 4,260 | 2,770 | 633 |
| 13, 300, 3704 | in place | **1,007** | 2,227 | 1,607 | 1,098 |
| 13, 100, 3705, on busy shared cores | in place | **2,695** | 4,283 | 3,279 | 325 |

The move itself took 10 to 29 ms on 4, and 17 to 250 on 13. **So 13 real validators miss the bound of 1 s.**

The last row's silence came at its first change, and the other three cost a p99 of 1.3 s at most. The logs show ten new heights certified 1.5 s after the end, so at least the rest was spent on the way to the client, or in it. A suspect, not tested: the Java client's `Epochs.checked` asks for the handovers once for every answer that it cannot verify.

The witness, on 7 validators at a load average of 120 to 140, saw 843 (a move), 1,043 (with two dead), 757 (a join) and 786 (a leave), and was clean.

**Simulated,** with 300 validators in four regions, 100 payments a second, and no cost for signatures or for the move: 259, 269, 266 and 259 ms on four seeds.
What grows with the committee was timed apart, in a cold JVM: keys, addresses, tables and the peers' hellos took 69 ms of CPU for 300, and 169 for 1,000. Nothing was measured on 300 real validators.

## Left

An epoch's first leader comes from its largest region, however far that is, and knows no round trips yet. If it is down, its timeout adds to the pause. The move syncs about ten times on the loop, and formatting could be done during the last round of votes.

With ten seeds, `RandomHandoversTest` stalls on 13 validators with seeds 3 and 4. In both, all honest validators had restarted in mid-epoch, under nine-tenths answered with whole disks, and they [waited for an operator](trusting-a-disk.md), whom that story lacks.

## The clients' part

The suspect was guilty. In a silence of 4,185 ms (13 validators, 300 a second, seed 3711), all had moved 330 ms after the first saw the end, and eight new heights were certified by 1.4 s.
Each answer cost the Java client a failed pairing and a request, whose reply queued behind the other pairings. Now answers share one request to each validator, any news frees them all, and failed votes are remembered.
The longest silence was then 1,056 ms on that seed, and 920 on seed 3712. Those runs had two changes each, in place of four. The three mends were not timed apart.

For 300 seats, following a handover took the Java client 85 ms of CPU at first and 38 to 46 later. With the keys kept it takes 67, and 4 to 7. The TypeScript client got like mends, and no longer submits again. It was not timed.
A real validator with 300 seats and no peer up moved in 191, 199 and 66 ms on one busy core. It now parses addresses less often, which was not timed. Its 299 hellos are still on the path.
