# Overloads and whole floods, on real validators

## The problem

Five times the limit for a minute should carry 0.9 of the limit, and the usual wait should be back in 3 s. It [was not back in 20](overload-and-callers.md).
10,000 hostile a second should leave each second's p99 under 800 ms. That had been met once, with an eighth of the flood sent.

**Method.** Four validators of one pinned core, with the regions' delays and 2 million purses, on a machine whose other cores were very busy. The same work took up to twice the CPU time in one run as in another.
Runs are single, with new seeds, and unaudited unless a row says so. Waits are p50 / p99 in ms. `tools/surge` repeats them.

## An overload

40,000 a second of services for 30 to 40 s, and 35,000 in the second row. We took the limit for 8,000, and did not search for it. The usual wait was about 385 / 480.

| Each on top of the last | Why | Carried, about | The wait afterwards |
|---|---|---|---|
| None | | 5,000 | The p99 was still for ever after 15 s |
| **A door remembers what it shed. Retries get no slack unless the load is easy. What publishes is never a retry** | Auctions lay in the client's backlog, and stranded one in 60 of the later calls | 7,300 | All served from 2 s on, but 420 / 560 only after 14 s |
| **The queue shrinks as more is shed** | Three set the pace, so the fourth fell behind, and then kept its core full for 12 s | 5,900 | 548 / 698 after 2 s, and then about 460 / 580 |
| **A submission keeps its room while it is checked** | The door's thread took 83 ms a second, where its admissions explained 20. It now takes about 40 | 6,300 | 650 / 880 for 6 s, and then 445 / 570 |
| **After a long overload retries get half the room. A strained leader asks the others ten times a second** | Below | 6,400 | By the second: 743 / for ever, 518 / 677, 441 / 567, **386 / 501** |

The host moved the carried rate more than the changes did. With plain contracts the fourth row carried 3,600 of 27,500.

On a quiet machine, with 60 s of overload, by `tools/surge`. Two networks ran at a time:

| | Carried | Each second afterwards | Audit |
|---|---|---|---|
| Services, before | 6,280 | 1,209 / 29,657; 631 / 28,553; 552 / 744; 529 / 724; later up to 656 / 974 | Clean |
| **Services, after** | **7,412** | 737 / for ever; 483 / 693; 412 / 561; 391 / 536; 380 / 480 | Clean |
| The same, on a busy host | 5,534 | 1,057 / for ever; 587 / 952; 413 / 540; 389 / 490 | Clean |
| Plain, 27,500 a second, on a busy host | 3,491 | 2,050 / for ever; 762 / 28,933; 577 / 2,214; 447 / 626; 405 / 503; later up to 554 / 702 | [Failed](bugs/audit-doubts-late-closes.md) |

**Why it carries less than the limit.** The mix changes. Openings are never shed, so they were three in ten of what got in, and each brings state, a timer and later its removal. The tree, contracts and the collector took 300 ms a second for 5,000 deployments, against 180 for 6,800 once the burst was over.
Turning away 11,000 a second at each door takes another 85 ms. Shedding openings too would raise the count, and leave their bids unserved for 20 s.

**Retries fill a network that has no queue.** Their room is the usual wait at the rate lately shown, they come in lumps, and they have an eighth besides. So they hold the cores at 80 to 90%. But a fivefold burst must be served whole in 10 s, which needs just that.

| In the model of that burst | Its longest wait, s |
|---|---|
| **As it is** | 9.6 to 10.1 over three seeds. The test's seed passes |
| No allowance for unheard blocks, or only while the load is easy | 11.4 to 13.3 |
| A room that falls from a busy share of 0.35 (`213b8ce9`) | 12.1, 12.7 |

So a door tells a burst from an overload by how long it has been shedding. **The cost:** after an overload about 300 retries a second were served, and not 3,500. Most of that backlog expires either way.

**Cuts stayed slow too.** Their pace follows what a quorum reports, and the leader asked each member every 3 s. A committee of 30 or more still does.

**Retries that are not marked.** The mark now only adds to the door's memory, so one rule serves both kinds, and `OverloadTest`'s expected failure passes. Such a sender gets one try as new at each door, which among 300 is no limit.

## A whole flood

The API withholds its answers from wasteful connections, and the generator waited for them. What finds no free connection now goes on a new one, which hangs up after 0.1 s. That is 185 MB a second, and a far harder flood: each of four doors takes 2,500 connections a second, at 60 to 100 µs each.
Among 300 it would be 33. On loopback the sender pays for much of the kernel's work.

| The worst second's p99, by flood | Sent | Quiet machine: before | After, but for the rule on retries | The same, on a busy host | Busy machine, all changes |
|---|---|---|---|---|---|
| The default mix, a network's first flood | 99 to 100% | 3,689 | 1,814 | 2,112 | 1,991 |
| From one key | 100% | 819 | 1,014 | 1,433 | 928 |
| At one validator, which accepts no more | 50 to 69% | 545 | 554 | 633 | 669 |
| Valid payments | 100% | 884 | 1,044 | 1,391 | 1,394 |
| Valid large programs and long runs | 100% | 9,363 | 10,862 | 17,741 | 11,380 |

**So 800 ms is missed,** and on real validators the changes below show a gain only for the first flood. Other first floods on the busy machine gave 799, 907, 1,046 and 11,574. None of the four networks [audited cleanly](bugs/audit-doubts-late-closes.md).

**A flood never retries.** Its first second made cuts over a second late, honest deployments were shed, and as retries they then stood behind it until it ended. So a flooded door takes retries as new, and gives connections with no good record half the room.
Being throttled now counts a little towards being flooded, since a valid flood fails no check. In the model, connected payers' p99 went from 4.4 s to under 1.

| Not kept | Result |
|---|---|
| The API's and the door's threads at nice 4, with lower compilers and a larger heap | 890 against 11,574 ms in the run before it, both on a very slow host, and no gain for the valid flood. But new connections, and so `/metrics`, waited for seconds. The three were not timed apart |
| Only the API at nice 3 | 2,960 for a first flood, on a busy host |
| Accepting fewer connections | [It locks newcomers out](api-under-flood.md) |

## A second reading

- **`FairQueue`'s clock** counts a flow only while it has items. By arithmetic it passes a crowd's turn when 63% of it has been served, and a cheap newcomer then waits behind the rest. Counting flows until their share is due would mend that, but cheap items under ever new keys would starve the dear ones. It stays, and its comment now says so.
- **The rule on waste** is bounded: a check that is admitted pays for one of its own cost, and the gate bounds those. The waste that it was made for came from checking a crowd for the room of a few, which is now gone.
- **The two scores of a connection** are still two, and **admission is still on the loop,** where screening took 4% of a core in an overload. The door has more rules than before, and not fewer.

## The CPU at the peak

It is 0.30 to 0.40 of a core in a warm validator's calm seconds, against a target of 0.28, and 0.36 to 0.43 in the second minute of the quiet machine's runs. A profile on a slow host, of 590 ms a second:

| Stage | ms a second |
|---|---|
| Votes and blocks' signatures, 70 of it pairings | 104 |
| Links, the rest of the loop, and syncs | 119 |
| Running and saving cuts | 112 |
| HTTP and admission | 90 |
| The compilers | 77 |
| Deployments' signatures, and decoding | 50 |
| History and the collector | 36 |

At 20 cuts a second, [pairings](cost-of-a-cut.md) take 0.056 of a quiet core. With deployments at the 150 µs that they cost at 5,500 a second, the floor is 0.18. The kernel has 85 of those ms, and no Java method has over 2%. We take the rest for cold caches, but did not count misses.
**Only one thing was changed:** a receipt of the last six cuts is answered from memory. Reading it back from history took 0.4% at the peak, and 4% in an overload.

| Not built | By the profile |
|---|---|
| One block a cut, timed to meet it | 3%, only in committees under 12, and a miss costs 50 ms |
| Requests 10 ms apart in the Java client | 4%, only for a busy client, and 3 ms more on the wait |
| Cuts 62 ms apart | About a tenth, and 12 ms more on the p99 |
