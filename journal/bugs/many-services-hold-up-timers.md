# One payer's many services put off everyone's timers

- Ids: `ledger/one-payers-services-hold-up-all-timers`
- Status: open
- Found by: a model tester
- Test: [`CutSharesTest.manyServicesWithDearTimersHoldUpNoCheapOne`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) passes, and [`CutSharesTest.norADearOne`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail
- Meanwhile: call the service, which runs its due turns first

**Seen.** Beside 400 services with a dear timer each, an auction ended 40 s late.

**Cause.** Services took turns in order of time, and one dear timer filled the timers' part of a cut.

**Fix.** Under rules 7 turns are filed in four weights, by their declared work and their code's size. When turns are left over, each of the three lighter gets time of its own. Turns by payer would not help, since keys are free. Giving timers the cut's unused time would gain a factor of four at most.

**Left.** A turn still waits for all earlier ones of its own weight.

**Cost.** Timers can take three 32nds of a cut more.

**What failed.** We built what plain timers do under a backlog: each cut also took the latest heavy turn that was due. `norADearOne` then passed. But once half of its 30 services fell due 1 ms after the victim, that waited 8 cuts again, and the wait grows with their number. Any order by time, service or payer can be gamed so, since all three are nearly free. It was left out. Turns would have to be ordered by something scarce, such as tokens paid for priority.

**Under rules 9** there is such a way. A call runs the turns that stand before it, so anyone who waits for an end can have it in the next cut for the price of a call: [`CutSharesTest.unlessSomeoneCallsItsService`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java). Ordering by the payers' balances would not help the test's case, where one payer has published all.
