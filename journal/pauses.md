# A third that goes silent

## The problem

Killing 99 of 300 validators cost a second or two. Pausing them cost up to 16 s, which was the whole pause. The difference is what the others know. A killed
validator's links close. A paused one's kernel goes on acknowledging, and a quiet link to it was still up after 30 s. With exactly a quorum left, every vote is needed,
and a third of every random choice of relay, bundler or source is a validator that will never answer.

It was first seen on real machines, and we blamed their size. Two wrong beliefs kept it unexplained:

- **That the simulated cores did not show it.** They did, once we timed *receipts* and kept watching after the first. We had timed the first final cut, which comes in the one
  burst before the silence. At the usual costs all four seeds recover; with cores 2.5 times slower all four fall silent again for 5 s or more.
- **That it needed hundreds of validators.** Thirteen real processes on one machine show it. The usual fault run had eight, which use no relays.

So one of the right fixes, attendance from the votes to skip, had been tried and thrown away for showing no gain.

## The causes

1. A new leader had no reports, so it listed everyone linked as present. 37% of its ballots then lost both relays of some region.
2. A relay sent its sum only when over two-thirds of its group had voted. With 25 of 75 silent, that is never.
3. Blocks went to the same dead bundler at each resending, since rosters change only with cuts. Then 200 voters fetched the backlog from the leader.
4. Each round of votes needed an appeal, so the term ran out before its leader had learned who was there. The next began as ignorant.
5. Every silent leader cost its own timeout, and stretched the next one's.
6. A validator that had missed a cut asked peers at random, 300 ms apart.

## Options

Simulated: 300 validators, cores 2.5 times slower than measured, 833 a second, two seeds each. Seconds to the first receipt for something sent after the fault / the longest silence
after that, watching for 12 to 16 s. `tools/forecast 300 833 5 2.5 standard silence:3 1` runs such a case, though with every region leading and other victims.

| | Leader alive | Leader silent | Three leaders silent | 24 leaders silent |
|---|---|---|---|---|
| Release 0.2.0 | 3.1 / 8.4, 2.4 / 0.5 | 5.0 / 6.8, 9.0 / 1.7 | 7.9 / 6.1, 8.8 / 6.3 | none in 12 s |
| Who voted to skip is present | | | 6.0 / 0.5, 6.0 / 0.5 | |
| And blocks are resent through someone new | | 4.1 / 0.4, 3.3 / 0.1 | 5.2 / 0.2, 6.2 / 0.4 | |
| And relays give up on a third after 100 ms | | 2.7 / 0.2, 3.0 / 0.6 | | |
| **And the roll call, the grace and resignation** | 1.7 / 0.6, 2.1 / 2.3 | 2.5 / 0.3, 2.6 / 0.3 | 3.1 / 0.3, 3.2 / 0.3 | 6.7 / 0.3, 7.6 / 0.3 |

| Not chosen | Why |
|---|---|
| Heartbeats on every link | Not built. Two a second on 299 links would more than double a validator's frames, always, for a rare fault |
| A full timeout for each round of votes (in fa680b8) | The same in 12 seeds of 14, and worse in the others. The first notarization is itself what comes late |
| Skipping a leader who is missing from the skip certificate | Not built. A certificate holds the fastest two-thirds, so it leaves out live leaders too |
| Voting to skip several terms at once | Not built. The fence that keeps a wiped validator from voting twice assumes that votes run ahead by one term at most |
| Aggregators announcing that a third have voted to skip | Not built. It needs a new message, and 0.2.0 ignores a peer that sends one, which would spoil a rolling upgrade. Resignation does the same with an old one |
| Shuffling the order of leaders | The same objection: two releases would disagree on who leads |

## The timeout, three times

With the leader alive, recovery takes about 2 s and the timeout was 1 s. Some voted to skip just as a finalization reset the others' clocks. Those cast no more votes in the term, so it
was lost, and the others needed a whole new timeout to find that out.

With 40 validators and 200 seeds, the worst of any deployment's waits was 4.7 s. Giving a leader that is heard 2.5 s made that 6.6 s, which showed cause 6. Asking the leader for a
missed cut left it at 4.7 s by itself. Both together gave 2.8 s. Neither would have been kept on its own figure.

Then a test with ten silent leaders failed: late finalizations of the first one's last cuts kept restarting its clock. So the roll call now asks the leader too, and finds a silent one
in about a second whatever else arrives. That let the timeout be a plain 2 s (edf8cff).

A review showed what that cost. A leader that woke after 1.2 s left a split vote, and receipts came 2.4 s later, where they had taken at most 1.5. Thirteen lying leaders in a row took 88 s, up from 55.
Now the 2 s applies only to a term with a notarized cut, and a leader resigns when it hears that too many have voted to skip. Those figures are 0.5 s and 56 s. What is left of the price: a leader that
still answers but has stopped being of use costs a second more than in 0.2.0, once. With 4 validators and a leader that cannot hear, that is 3.1 s against 2.1.

The review also found that at round trips of 6 s no receipt ever came, in 0.2.0 too. Voters took the slowness for neglect, whose limit does not stretch. Neglect now needs a term that has finalized something.
At 6 s, 7 and 13 validators have their first receipt after 85 and 142 s. At 8 s, 13 had none in 300 s.

## On real processes

Thirteen validators on one shared machine, 833 a second, four out for 13 s. The longest silence, in seconds:

| | Release 0.2.0 | edf8cff |
|---|---|---|
| Three leaders and another paused | 5.0 to 11.9, in five rounds | 2.4 |
| The same, cut off | 6.2 to 7.0, in three | 2.2 |
| Paused at random | 10.5, 10.9 | 2.1, 1.5 |
| The same three leaders killed | 1.3 | 1.2 |

On real machines, with 33 of 100 paused, receipts came again in [2.3 to 3.7 s](fault-tests.md#release-030-on-real-machines). It has not been run on 300 real validators.

## Two more faults, found by the stricter check

**Those who came back stalled the rest,** for 3 to 8 s. Attendance counted any message, and a validator that is catching up sends many. It was drawn as a relay while it was seconds behind.
Only votes for the current views count now.

**A restart of all could halt the network for good.** The last final cuts before a power cut are in vote logs alone. After the restart they wait behind the whole replay, and blocks were kept for 10 s unless
one of the next 256 cuts named them. A slow replay made every validator drop them and then ask the others for ever. Nothing was lost from disk, but no receipt would have come again. It had escaped the simulator, whose computing
takes no time, and three power cuts on real machines. A vote now pins its cut's blocks until they are archived. The 16 halted disks, started again with that change, were all ready in 30 s.

## Still weak

- Leaders who are out in a row cost about 200 ms each, and an inventory puts a host's validators in a row. Three hosts with eight validators each, one in each leading region, can make 24.
- Anyone's report of who is present is believed. Twelve liars of 40 held the median wait at 1.2 to 3.1 s that way.
- A leader that is 1 s late in everything is not replaced, and the median is about 2 s for its term.
