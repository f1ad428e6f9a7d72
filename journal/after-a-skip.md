# The first second after a third fails

## The problem

[Stand-ins](stand-ins.md) made any run of silent leaders cost one timeout. On 300 simulated validators the next receipt still took 1.69 s, against a target of 1.5. Listing every frame by its time showed why. Times are in ms from the fault, for one seed.

| Until | What went on | What was lost |
|---|---|---|
| 440 | Votes to skip | |
| 580 | Nominations | A silent candidate takes 300 ms to find, and the call began only 150 before the skip |
| 680 | The mandate, and the first cut | The cut lacked the blocks that had gone to silent bundlers |
| 1,100 | Its notarization | Silent forwarders had kept some of its blocks from whole regions. Each voter asked a neighbour, and then the leader |
| 1,400 | A finalization | Two checkpoints of the old term were stuck at silent relays. Their votes had waited 500 ms, so 10,000 appeals went out, and all later votes also went to the eight aggregators |
| 1,620 | A receipt | |

## What changed

No voting rule did. Each row adds to those above it. The figures are the least and the most of six seeds, for 100 simulated validators at 833 a second. A third fall silent, 20 of them leaders in a row.

| | First receipt | The worst second's p99 |
|---|---|---|
| Before | 1,374 to 1,541 | 1,766 to 2,144 |
| Relays get all of a cut's blocks, and pass on those that they lacked. Lanes write to the likely successor from their vote to skip on | 1,235 to 1,308 | 1,328 to 1,448 |
| After a vote to skip, votes on the old term's cuts also go to the aggregators | 1,224 to 1,308 | 1,339 to 1,448 |
| Candidates are called 80 ms sooner | 1,159 to 1,224 | 1,258 to 1,341 |
| All sixteen are called at once, in place of five | 1,165 to 1,228 | 1,276 to 1,365 |
| 67 ms sooner in place of 80, which stays clear of the pace of empty cuts; and the first three mends below | 1,176 to 1,271 | 1,272 to 1,381 |

The third and fifth rows gain nothing here. The third is for the appeals, which two later traces at 300 no longer showed. The fifth is less code, and is for a region that is out while another is unwilling. Neither was timed alone at 300.

| 300 validators, 99 of them out | Before, three or four seeds | After |
|---|---|---|
| 2, 60 or 99 silent leaders in a row: the first receipt | 1,458 to 1,826, for 60 | 1,251 to 1,374, in eight runs |
| The worst second's p99 then | 1,791 to 3,037 | 1,398 to 1,549 |
| The leader's region among them, killed: the worst second's p99 | 1,020 to 1,075 | 1,007 and 1,015 |
| The same, silent | 1,283 to 1,541 | 1,251 and 1,331 |
| The same four rows with a leader in Europe, whose successor is in us-east: one seed | | 1,346 and 1,446; 1,523 and 1,605; 1,106; **1,426** |

The rig is that of `tools/forecast 300 833 4 1.5 standard silence:60 SEED`, but here the second before the fault counts too. It is now the worst, since its last deployments wait for the whole silence. None of this was timed on real validators.

What is left is about 400 ms to give up on the leader, 250 for the mandate, 400 on the wire for a cut's three rounds with all four regions needed, and 200 for syncs, checks and the run.

## Four more, found on the way

Two tests failed once the timing had moved. More seeds showed the first of these weaknesses in the parent too.

| Weakness | Mend | Seen |
|---|---|---|
| A region whose relays are silent loses the newest cut, and blames a leader that is waiting for its votes | The leader answers a roll call with that cut | With the next: a third of 40 were cut off, and the leader lost its term in 2 seeds of 32, against 6 |
| Or it loses a certificate, and no one sends that again | A voter that is held up calls the leader too | |
| A stand-in that is elected late has had no reports, and makes silent members relays | Its mandate's voters count as present | The longest later silence over 16 seeds fell from 560 ms to 340 |
| A voter asked a leader with no link for blocks, and waited out the timeout | It asks another | 60 validators at 10,000 a second, a third killed, six seeds: the worst second fell from 1,692 to 1,180 |

**Wrong guesses.** A leader that is held up asking the aggregators for news gained nothing. Nor did a voter fetching a signed cut that it knows only as a parent. Neither was kept, so a region that loses a cut in the middle can still end a sound term.

**Costs.** Until something is final after a skip, the leader sends each cut's blocks to eight relays. With no fault, a validator sent 299 frames a second against 293 at a light load, and 521 against 519 at 50 deployments a second.

**Not met.** A whole region that falls silent, where a kill would close its links, can still pass 1.4 s. And 1,446 leaves little margin. There the last cut was notarized after half had voted to skip it, and some waited 250 ms before they voted to skip the next. Repeating that vote at once was not tried.

At 10,000 a second, silent leaders in a row leave a worst second of 1.8 to 2.1 s among 60 validators, where it was 2.3 to 3.3. The likely cause is that a lane with over 32 KiB waiting does not write to the successor.

## The late vote to skip

That vote was not held back: two ways of repeating it at once left the 1,446 ms as it was. A trace of one late voter showed that it had not heard of the notarization, and voted as soon as it did.
Having aggregators answer such a vote with their certificates gave 1,319 ms, and a worst second of 1,499 in place of 1,605. Two runs with 60 silent leaders did not change.
The silent region's 1,426 has another cause, as all its votes were in one view.

**A second reader left it out.** It changes no vote, and each appeal gets at most one answer, within the peer's budget. But the gain did not repeat.
We ran 120 seeds of 40 validators with a third silent, and switched the answer on only at the fault, so that each pair began alike. It was sent in 13 of them, 15 to 58 times each.
The first receipt came sooner in none, within 20 ms in eight, and 120 to 160 ms later in five. We did not trace why, or repeat the run on 300.
