# Leaps: catching up by certified changes

## The problem

On 300 validators, slow ones fell hundreds of cuts behind, stopped voting, and used up the fault limit with no one down. When a third were then killed, no receipt came for 36 s.
On four validators at 4,000 services a second, one with a third of a core was 258 cuts behind after a minute, and a kill stopped receipts for 14.5 s.

There were two ways to catch up. A replay costs as much as keeping up does, so a slow machine never gains. A snapshot drops the ledger, takes seconds, and has every peer pin a view.

## The options

| Way | Verdict |
|---|---|
| Fetch a live snapshot's changed keys, chunk by chunk, into the open ledger | Not built. A view is pinned at the *next* cut and offered once that is certified. When the slow one's vote is needed there is no next certificate, so it fails just when it matters |
| Serve only the log's runs | They end every few megabytes, so they do not lead to the last certificate. Ending one at each cut would multiply what a start replays |
| Keep each cut's changes in memory | Built first. Any certified height can be served at once, but 256 MiB hold under 30 s at 10,000 a second, so a return still needed a snapshot |
| **The last seconds from memory, and the rest from the log** | A run now ends with a cut, once it is three quarters full. It costs every node one copy of what its journal has already encoded, and up to 64 MiB |

One peer serves a whole leap. Checking it in parts would take a manifest of the state, and so a pinned view. A liar therefore wastes a whole leap, of at most 32 MiB.
The changes are staged in the store's own tree, under a view, so a wrong root is undone by going back to the viewed root. The engine is then opened again, as after a restart, which needs no knowledge of what it caches. Judged ids and checked programs are carried over.

"Behind" is a time here: for how long a certified height has been known and not reached. A count of cuts means different things at 2 and at 20 cuts a second.

## What went wrong on the way

Single runs, on a shared machine whose load average was 15 to 70, so compare only large differences. Four validators of one core, with 2 million purses.

| Build | A third of a core, at 4,000 a second: cuts behind; silence after a kill; carried afterwards |
|---|---|
| 0.7.0, on a quieter machine | 258; 14.5 s; 1,211 a second |
| Leaps, running cuts while it fetches | 440; 23.6 s; 449 |
| Resting while it fetches, merged changes, and 2 s to answer | 40; 3.3 s; 2,104 |
| A server whose link closes is given up at once, among other changes | 45; 1.0 s; 1,989 |

- **Running while fetching seemed free, and was fatal.** The loop got a quarter of a third of a core, read its links seconds late, and took every server for silent. The first leap came after 35 s.
- **A deployment changes 900 bytes, not 267.** That figure was merged over seconds. Servers now merge what they send, which gives 350, and spares the slow one the sort. The three changes of the third row were not timed apart.

| Build | Seconds until it serves, after 30 s away at 6,400 a second |
|---|---|
| 0.7.0 | 69, 97 |
| Leaps | 72 |
| The compilers keep their priority, vectors warm up meanwhile, it rests only after 40 s, and a server may spend 0.5 s at once | 48 |
| Older changes come from the log | 46, and 37 on a calmer machine |

It is at the present, and votes, after 20 to 26 s. **The rest is the JVM's warm-up:** of the 48 s, the compilers took 15.5, the collector 3.6, the loop 8.0, and running, leaping and checking 11.9.

## On 300 real validators

One run, at 10,000 a second, on hosts with 3 to 10% of their time idle and up to half stolen. It had only the changes in memory. No leap was false, and about 90 validators leapt at least once in 55 s with no fault.
When 99 were killed, one survivor was 200 cuts behind, and receipts stopped for 13.5 s.

| Seen | Cause | Now |
|---|---|---|
| That one made a leap of 15 MB each 6 s, with its `execute` thread nearly idle | By reading: a link got one read of 32 KiB in each turn of the loop, and a starved loop makes few turns | A link that owes us state gets 16 |
| It had left its leaps for a snapshot when 80 cuts behind, which took 13 s | Leaps that only held the gap counted as failing | Within 200 heights, any leap counts |
| Marginal ones ran nine tenths of the cuts, and leapt each 10 s | They had no CPU to spare, and fetching the skipped receipts took some | Those are asked for only while level with the quorum |
| Most of the 99 came back by snapshots | Memory held under 30 s | The log serves older changes, and after two near peers it asks far ones |

These four were not measured apart. **A leap is not cheap for the collector:** its copies of the pages all survive, and on marginal validators the collector's time doubled. Hashing the staged pages without keeping them, and then changing the real ones in place, would avoid that for twice the hashing. It has not been tried.

**A second run, with those four, was silent for 19 s.** Only 19 snapshots were begun in all, so most of the 99 came back by leaps. But survivors on hosts that stole half their time still made one leap of 10 MB in 5 to 10 s, with `execute` idle. So the pace of reading was not the only cause, if it was one.
One of them then traded its ledger for a snapshot, 110 cuts behind, and that took 19 s. One that has leapt in the last 40 s now keeps its ledger within 200 heights, whatever fails. That has been tried only in the simulator.

## Why those fetches were slow

The second run's samples settle that it was not the fetcher. Returning validators on idle hosts, with nothing stolen, also got about 3 MB a second, and one got nothing for 10 s. The state changes by 3.5 MB a second, so they never gained.
The samples do not say which of these causes weighed most. All were found by reading, and the fixes were not timed apart.

| Cause | Now |
|---|---|
| After two near peers it asked anyone in the world, and a new one for each leap unless the last had reached the present. A far leap takes several round trips on a cold connection, so it landed late, and the next was far again | Its own region goes first. A server is kept while it brings changes twice as fast as they were made |
| Each slice waited for the bulk worker: behind syncs, and behind everyone's old receipts, in one budget of 15% by the clock | Merging has a worker and a budget of its own. Slices of what is merged go from the loop |
| A server had 220 ms for each slice that it *claimed*, so one slow server cost up to 18 s | It earns 55 ms for each slice that it *brings*, and more only after others were late |
| The next leap was asked for only when the last had come | Two stretches are fetched at once, from two servers |

**Racing two servers for one stretch was not built.** Where the fetcher's own loop or link is the limit, each racer would get half, and both would seem slow. Striping one leap over several does not work, since no two servers need merge to the same bytes.

Three stories in `LeapsTest` fail on the old code: a stuck disk at every server, a leap that lands late, and silent servers beside a needed validator. One machine has no cold long connections, so only real ones can show the gain.

## Why so many trail when `execute` is 40% busy

That figure is CPU time. By the clock, cuts were running for 60 to 98% of the time on hosts with little stolen: five busy threads share two cores, of which they use 150%, and `execute` waits for a core about as long as it runs. Hosts with over a quarter stolen had under a tenth idle, so those validators could not have kept up.

On one machine, a validator of two cores beside busy loops, at 6,500 a second, showed the same in `schedstat`. **Lowering the other threads' priority gained nothing.** Each row is three spells of 9 s, in turn.

| At nice 5 | Cuts running, by the clock | `execute`: on a core; waiting for one |
|---|---|---|
| None | 54, 48, 53% | 23; 30% |
| The bulk worker | 55, 51, 48% | 23; 30% |
| And checks | 46, 51, 42% | 23; 25% |
| And assistants | 52, 54, 46% | 24; 28% |

The third row may be a small gain, but it is within the noise, and a starved check or bulk worker has dangers of its own.

## Why 201 carried so little on idle cores

In each five seconds, a few survivors on hosts with a third to half stolen were running cuts for 70% of the time or more. Their code was cold from resting, and the compiler, the collector and the bulk worker took more of their CPU than `execute` did. All others waited for them, as designed.
One part of that was waste: a validator that the quorum waits for is always level with it, so it fetched the receipts that it had leapt over at full speed, on 18 to 29% of a core. While cuts queue it now gives that a tenth of its time.

On one machine, a validator with a third of a core was made the needed one at 5,500 a second. One run each:

| | Silence | Old heights fetched in 5 s | The bulk worker | Carried |
|---|---|---|---|---|
| Before that change | 2.2 s | about 30 | 5% of a core | 1,264 |
| With it | 3.0 s | about 6 | 3% | 970 |

**So no gain in the rate was shown.** In the second run clients also chose that validator's door, which took 3% of a core, and the machine's load average was 57 against 40.

## A return on one core

After 30 s away at 6,400 a second it is at the present 15 s after its start, where that was 20 to 26. It served after 43 s, on a machine whose load average was 60 to 190, so **the 30 s are still missed.** All the rest is warm-up: it ran 110,000 deployments before its code could keep up.

| Tried, in turn on one network | Seconds until it serves |
|---|---|
| As it is | 50, 56 |
| Four compiler threads, or six, for a larger share of the core | 45; 53 |
| On another: as it is | 35, 44 |
| Resting for one leap after each failed try, to leave the compiler the core | 54, 51 |
| On a third, at a load average of 170 to 425: as it is | 49, 54 |
| Running cuts while it fetches, once it is near the present | 42, 60 |

None was kept. Of the 35 s, the compilers took 12.2, `execute` 6.8, the loop 5.8, the collector 3.0 and checks 2.3. So only compiled code in the cache, or a cheaper deployment, is likely to reach 30.

## Who is a spare

One that trails still votes, so neither certificates nor polls show it. The leader's roster does, but only in committees that use relays. So it tells every peer, each 5 s, and is counted out for 15. A follower asks the source that feeds it, by `/v1/status`: a new kind of frame would have made it count a source of 0.7.0 as failing.
