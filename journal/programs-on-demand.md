# Programs are loaded on demand, and let go

Rules 4 let one cut refer to gigabytes of decoded programs, and must keep their results. And a term could hold only so many names, since reading one loaded its program.

The machine's analyses find a program's nodes by identity. So while terms held nodes, a program could not be let go: a second load would make other nodes.

| Choice | Why not |
|---|---|
| Load nothing for delayed deployments | They can all be accepted in one cut, and each then calls its imports |
| Weak references | A node does not keep its program alive, and the collector would decide which copy is in use |
| **Indexes in all that lasts** | Chosen. A receive, a task, a quote and a name hold the number that their record holds anyway |

A stored deployment has a `CodeSource`, which loads when it is first asked. Past 128 MiB of footprints the oldest are let go. An activation walks nodes for long, so it pins its own program.
The collector keeps one copy in hand while it compares sites. Everything else asks and uses at once.

No cut within its limit loads that much, so ordinary tests never let one go. As a check, the tests of the machine and the ledger and the recorded histories of rules 3 and 4 were run once with a budget of 0 and no cache.

**Ticks.** Rules 4 count all of a page's programs as it is read. Rules 5 count the first 192 KiB then, and the rest on first use in a cut. Counting all on use is simpler, but a call through
one contract to a large second one would then pay for that load in its own slice, turn long, and lose its claim on deadlines. A page that is read only to file a name counts no program.
