# Trying to rob services

The tester is a model that wrote none of the services' code. It read the checker, the runtime, their wiring in the ledger and about half of the compiler, and then tried what it suspected.
It also made the fixes, but for the long results. A second model read them, and mended that.

| Found | Kind |
|---|---|
| [A chain of services overflowed the stack](bugs/services-overflow-the-stack.md) | Halt |
| [A list of no items hid a huge type](bugs/empty-list-hides-a-huge-type.md) | Halt |
| [A buyer voided a timer that collects](bugs/buyer-voids-a-collecting-timer.md) | Loss |
| [A stranger kept the heir waiting](bugs/stranger-keeps-the-heir-waiting.md) | Lock |
| [Dear timers starved cheap ones](bugs/dear-timers-starve-cheap-ones.md) | Delay |
| [Long results crowded out calls](bugs/long-results-crowd-out-calls.md) | Delay |
| The load board took objections until its timer fired, however late. This was read, and not run | Loss, in an example |

## What held

| Tried | Seen |
|---|---|
| A stranger's calls amid the stories of the first tester's ten contracts: others' rights, empty and rehomed stacks, the largest numbers, aborts | The stranger gained nothing. Nine stories ended as before. In the tenth the stranger took the policy number that the script named |
| 229 random stories of 35 cuts: three chained services, timers, ends, estates, plain transfers, emptied purses, long windows, duplicates and dry runs | No halt and no locked token. A ledger restored before each cut agreed |
| `caller()` on a devnet, with a sponsor and through another service | As the manual says |
| 11 calls of one to two million ticks, in memory and once warm | The best of nine runs took 0.3 to 12 ns a tick. The dearest put rows with keys of 500 bytes |

The second model ran calls and estates on a devnet with joint purses, a program's purse, sponsors and a full ledger, and lost nothing. Labels shared with plain names were only read. Cold disks were not tried.
