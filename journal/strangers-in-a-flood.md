# Strangers in a flood

## The problem

10,000 hostile deployments a second [took the worst second's p99](surges.md#a-whole-flood) to 2 or 3 s, and to over 10 s if they were valid large programs and long runs. The target is 800 ms.

**Method.** `tools/surge`, with 50 s of warm-up and 14 s between floods, and one validator's metrics and threads read each second. Runs are single, with new seeds and clean audits. The host's other cores were very busy, and other work landed between the builds.

## What the seconds showed

- **Cuts get a third of the core.** The API takes 300 ms a second for the flood's connections, and the compilers 120 to 350. So 300 ms of execution a second is already a queue, and cuts were up to 2.9 s late.
- **The machine is cold** in a network of services. A first flood's 120,000 of spare room then took 0.6 s of CPU, five times its price.
- **A valid flood kept all the spare room,** 200,000 a second and more, where a flooded door allows its large ones a tenth of that. By reading, its small deployments proved its connections. And once the backlog was full it was shed uncounted, so doors did not become or stay flooded.
- **The waits of over 10 s were not queueing.** Those who had been shed got in only when the flood ended. By reading, slow answers make a client open connections, which have no record, and it reuses the one that was refused last.

## What changed

| | Change |
|---|---|
| A | At a flooded door, strangers enter only while the load is easy, and being throttled takes a record back down to 0. Training ends with a trickle of odd programs, since its flood gets few past the door |
| B | A retry is no stranger. Shedding a stranger keeps the door flooded |
| C | A stranger's dear deployment counts towards a flood whichever room it lacks, and a large one five times. Ordinary ones must not, or an honest overload would pass for a flood, in which retries are not held back |

The worst second's p99 in ms, for each network's first and second flood of a kind. The default mix came first.

| | Honest load | A calm core | Default mix | Valid large programs and long runs |
|---|---|---|---|---|
| Before | Services | 0.48 | 4,138; 1,956 | 28,996; 10,489 |
| A, with a profiler on one validator | Services | 0.60 | 12,879; 1,355 | 19,922 |
| Before, [as measured earlier](surges.md#a-whole-flood) | | | 1,814 to 2,112 | 10,862 to 17,741 |
| A and B | Plain | 0.49 | 801; 583 | 5,257; 3,379 |
| **A, B and C** | Plain | 0.35 | **692** | **1,533; 1,126** |

The rows differ in their load and their host, so they do not give each change's own gain. With A alone, the second flood's p99 fell to about 750 from its third second, against 1,350, but first floods got no better.
C cut a valid flood's spare room, after its first second, from about 200,000 a second to 50,000. Its p99 was under 800 ms after four seconds the first time, and after one the second. So a valid flood still misses the target as it begins. Services were not measured with B or C.

**The training's gain is not shown.** On 300 validators the compilers went from 2 to 15% of a core in a first flood, which is why it was tried. Among four they still took 170 to 290 ms in each second of a first flood. An attempt to time it apart, on shared cores, never got warm.

## What remains

- A flood that [waits and comes back](bugs/marked-retries-shut-newcomers-out.md) gets the whole room for its small deployments, as a paid one on steady connections does. Until 0.7.0 a mark was enough.
- During a flood, an honest newcomer is told `busy` while cuts take over half of the time, until it comes back to a door that turned it away.
- By reading, an honest batch of over 8 KiB on a new connection waits behind the flood for the API's budget of waste.
- The first half second of a valid flood gets the spare room and its burst.
- **Not built:** smaller buckets for long runs. A cut's result cannot depend on load, so honest long runs would always be slower. Nor was an overload measured again.
