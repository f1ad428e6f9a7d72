# One rule for the cuts that a node lacks

## The problem

A validator came to lack cuts in five ways, and each had its own treatment. A leap left a gap that was fetched until the next restart. [Damage](bugs/one-bit-loses-a-validators-cuts.md) was cut out, by other code than an archive's.
[A new disk](bugs/replaced-disks-lose-every-intent.md), a short disk and a late follower fetched nothing. Each took a copy from the network for good, and the node then called those intents `pruned`.

## The rule

The log of cuts has a floor: the first height for an archive, and the lowest receipt for anyone else. Whatever it lacks above that is a gap. Gaps are worked out from the files, so a restart forgets none.
The archive's survey, scrub, rescue and filler now run on every node, and the voter's own versions are deleted. What differs is only the pace, and who must wait.

| Question | Chosen | Not chosen |
|---|---|---|
| When does it fetch? | After its receipts, and while it is level. If it is busy over half of the time, it rests 19 times as long as a page took to check and store | Only when at ease, as before: a new disk in a busy network would never be ready. A rest by the whole round trip: at 100 ms it would fetch more slowly than cuts are made |
| Who is `filling`? | A disk that began empty, until it has all up to the first cut that it ran on its way to the present. An empty file remembers that | Everyone with a gap: each leap of a rolling restart would delay `ready`, though a quorum has those cuts. Only a gap at the floor: fetching goes upwards, so after a restart it would no longer lie there |
| And a short disk? | It fetches only with four times the margin at which cuts go, so it does not fetch and delete in turn | Raising the floor: cuts would not come back with the room |
| A gap that all deny | Anyone but an archive asks again after ten minutes | Ten seconds, as archives do: 300 validators would ask each other for ever, and each request made its server keep recent cuts in memory |

These were judged by argument, and not built side by side. The rest after each page [has since gone](returns-at-full-load.md#filling).

## What it costs

Four real validators took 50 payments a second on seven quiet cores, and each in turn got an empty disk. Two logs were read: the cuts of about 950 heights came within 0.8 and 1.0 s of the start of serving, and `ready` with them. No intent was lost.
With about eight runnable threads to a core, a first try found the second new disk still `filling` after 100 s, for receipts or for cuts. An hour of heights, and full load, were not measured. A page has at most 32 cuts, and takes a round trip and two syncs.

## What went wrong on the way

- A new disk copies its cuts to the log at once, and not when they have aged. Otherwise it would know of no gap for a minute, in which every other disk could go.
- The first version was ready too soon in one of two stories. The last receipts had just come, and the log still had its old floor, above which it lacked nothing.
- Cuts were first asked for only at the members' APIs, so behind a firewall a new disk would never have been ready. A failed request now goes over the peer link. Only that way would not do, since 0.8.0 does not answer there.
- The wait for a silent source must not run while the node may not ask. It would give a gap up without having asked anyone.

## What is left

No one counts the copies before a short disk deletes a cut. If every disk is short at once, [the cuts are lost](bugs/pruned-cuts-cannot-be-replayed.md), since the only other way is to stop the network.
