# Liars, clocks and forks

## Liars

Two frames halted every receiver: a request at the last height, against an empty archive, and a proposal that fitted a frame only until
its blocks' signatures were put back. The simulator's liars had missed both. They rewrote honest messages or flipped a bit, and a sender of
nonsense is ignored for 10 s, so garbling exercised little but that rule.

The new liar builds messages of every kind that decode and verify, with each field either true or an edge, and none that gets it ignored.
With the first bug planted again it finds it. On the mended code neither it nor the byte fuzzers found another halt. The rest came from
reading each map and asking who can add to it. Sizes are by arithmetic:

| Hole | Size | Now |
|---|---|---|
| A skipped leader proposes in all 1,024 views of its term, and its blocks are fetched | 200 MB of ids and 512 MB of blocks, for each such term | Cuts are kept only near the current view, and dropped past the reach of a skip |
| Liars lead in a row, and we must keep the blocks of all that we voted for | 12 MB a term | Past a ceiling we fetch only for final cuts. Leaders cut empty after six failed terms, which frees it |
| Each liar opens a tally for each old view, and all vote in each | 99 × 99 × 1,024 votes | 64 open ballots of a kind for each sender |
| 500 bytes ask for 3 MB, without end | the loop's whole time | A share of replies for each peer |
| 64 MiB of history, all one-letter strings, is decoded before it is checked | 1.7 GB | The decoder counts items over all lists |

A quota on tallies *opened*, our first design, bounds nothing: the liars join each other's. Evicting a sender's oldest would let it open a true ballot first and take
others' votes down with it. Not bounded: the CPU that a peer can burn by sending much, at about the cost of sending it.

## Clocks

A voter took a time that its own clock *or the median* had reached, and the median of four is the third. So two fast clocks moved time by an hour, and no one
would vote afterwards, since a cut's time must rise.

| Option | Why not |
|---|---|
| Signed readings of a quorum in each cut, as Tendermint had | It changes the cut, which a mixed network cannot, and costs a quorum of signatures |
| Vote when a quorum's *reported* clocks have reached it | Reports outlive the fault: two fast clocks now and two others ten seconds later add up to a quorum |
| **Only the voter's own clock, and 1 ms is always allowed** | Chosen. The certificate is then the proof that a quorum's clocks got there |

That moves the difficulty to the leader, who must guess what a quorum will take. It polls, 100 peers a second at 300. Liars can show a true clock and not vote, which
makes a slow honest voter necessary and every term stall. So after a skip the leader follows the slowest clock until a cut is final. Following the slowest always would let one liar stop time.
Polling from the start broke `StrainTest`'s bound on a waiting network's frames, so only voters poll.

The price: when every vote is needed, one slow clock now holds time back, where the median used to carry it along.

## Forks

Three old disks and two validators that were down make a quorum of seven that knows nothing of what the other two hold. No rule among those five can prevent that, so:

| Defence | Helps when |
|---|---|
| A mark beside the key, of the highest view voted in | only the data folder was restored. It needs no peer, and no sync, since a mark that lags is still true |
| Peers keep each validator's newest signed vote, and show it when it starts | anyone who saw the later votes answers. A bare number would let one liar make every disk lost after a power cut |
| 10 s more before voting from the log, unless all have answered or over a third are ready | the others are merely slow to start. It costs that much when a restart of all leaves some dead |

The second hid a planted bug. A vote sent before its sync used to show as a double vote; now peers show the forgotten vote, the disks count as lost, and the network halts safely.
So the referee now looks for the last vote sent on the disk itself, after each power cut.

Noticing was harder than it looked. The other branch's finalization is *news*, so it replaces ours, and we never show ours to anyone. Its cuts may be pruned, or lie below our height, where
peers used not to serve them; a snapshot then carries us over with nothing to compare. Hence the request for a certificate at the top of our own history, before any snapshot. A drift
is told from a fork by whether our own result had been certified.

A stopped validator stays up. One that exited would be restarted in a loop, and could neither say why over HTTP nor stop its peers.

## Twins

A new link replaced the old, so the first twin went deaf for a minute and nobody saw two. Counting double votes finds little, since twins mostly vote alike. Now a link from another process closes the
old one at once; a dead process stays away and a live one dials again. Twins do not stop themselves: the survivor would have to pass a fence that a network which needs its vote cannot reach.
