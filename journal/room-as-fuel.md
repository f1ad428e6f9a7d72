# Room as fuel: a ceiling, and a way out

**The problem.** On 0.7.0, 150 plain calls left 4.7 MB in a ledger of 1 MiB. Calls that drew nothing were always accepted, so that a stranger who filled the ledger could not stop a close or a claim.
Accepted runs, timers and lending passed the capacity too. [Each earlier attempt](bugs/growth-past-capacity.md) kept the ceiling or the way out, and lost the other.

**The choice,** under rules 8, has three parts.

| Part | What it does | Where |
|---|---|---|
| A ceiling | No activation grows the state past the capacity. It waits, as one that outgrows its deposit already did. The bound rests on this, and not on estimates | `Ceiling` |
| Reservations | Every deposit that has been put up and not used counts as taken, whether a run or a waiting term holds it. So only runs that outgrow their deposits meet the ceiling | `Reserves`, `Reservations` |
| A trial | A call that does not fit, and draws nothing, is run and undone. It is accepted for what it really keeps, and then runs first in its cut. Each contract has 2 KiB reserved for what its own code must add on the way out | `WayOut` |

The reserved total is one counter, moved wherever a deposit is. Terms from before the switch are told by their serials and left out, so the switch scans nothing.

| Option, by reasoning unless it has a figure | Why not |
|---|---|
| Refuse whatever does not fit by its estimate | A close has the same estimate as any other call to its contract |
| Accept it, and let it wait at the ceiling | The waiting task holds its 30 KB argument, so the ledger grows all the same |
| Fault it, as a service's call aborts | A plain call is not atomic, so a stranger would choose which half of it happens |
| Try it at the merge, and run it in its place | A call or a timer before it can change what it does. Running first makes the trial exact, at the price of one such call in a cut. It is tried again after the cut's direct calls, since it may read their views |
| One shared zone for all ways out | A stranger's own contracts would use it up |
| Let any importer use a contract's reserve | A call could import a safe, and spend the reserve on junk of its own |
| Take a deposit for the reserve | It changes every plain program's price, and the caller pays for what is stored there anyway. Instead, filling the ledger with the smallest contracts costs about half of what it did |
| Lend until the ledger is full | Cheap state would crowd out those who pay. Lending stops at half of what services and purses leave: 2.10 MB of 4.19 in the test that passed the whole under rules 7 |

**A wrong guess.** New programs first had only to fit the whole capacity beside reservations. Auctions then reserved the last sixteenth, which is for calls. Counting running deployments against 15/16 instead lets one vast deposit shut every new program out. So waiting terms count against the sixteenth, and running deployments against the whole.

**Costs.** A ledger of 256 KiB now refuses an auction while it keeps under two-thirds of that, because each reserves room for its close. A run that outgrows its deposit in a full ledger waits until room is freed, which may be never. `spareBytes` avoids that.

**Late roots.** The root of a run that a busy cut could not finish is stored with its arguments. 200 that kept nothing, with 20 KB each, held 1.8 MB in a ledger of 128 KiB. Arguments of over 1 KiB now need room at acceptance, as a deposit does. Smaller ones do not, or a full ledger would take no payment. So a waiting root passes the capacity by about 2 KiB at most, and only while its run is carried.

**Ids.** A refused deployment with a long window still keeps its id, since it must never run later. Dropping it instead would let lack of room undo finality, and holding it in the queue would keep cuts going for up to 30 days. So doors turn such deployments away in the last 32nd of the capacity, which leaves only those in flight, and those of a lying validator. Each takes one unit and its whole deposit, so they pass the capacity by no more than their payers lock up. Ways out still run meanwhile. `FullLedgerTest` holds both bounds.

[Output](bugs/plain-output-costs-no-steps.md) is no part of the capacity.
