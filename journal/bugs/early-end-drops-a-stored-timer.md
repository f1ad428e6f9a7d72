# An early end dropped a stored service's timer, and its `else` with it

- Ids: none
- Status: open
- Found by: a model tester, trying other inputs of [a fixed kind](late-timer-loses-its-else.md)
- Test: [`OutlivingTimersTest`](../../ledger/state/src/test/java/tollgate/state/OutlivingTimersTest.java). [`OldCodeTest.aTimerThatTwoPlacesCouldHaveSetTakesItsElse`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java), [`OldCodeTest.aTimerOfReplacedCodeGetsItsTurnOrItsElse`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java), [`OldCodeTest.anElseThatOnlyTellsRunsThoughItsLocalsWereNotKept`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java) are expected to fail. [`OldCodeTest.norIfItsElseUsesALargeLocal`](../../ledger/state/src/test/java/tollgate/state/OldCodeTest.java) passes

**Seen.** A payroll that 0.7.0 built paid 10 a period, and the rest in its timer's `else`. A call moved its end before the next period, and the worker got 10 of 50.

**Cause.** The compiler now refuses such a source, but the ledger still dropped the timers of bytes that were stored.

**Fix (rules 8).** Before `on end`, the ledger settles each waiting timer whose `else` does more than stop. [The decision](../timers-and-the-end.md#code-that-is-stored-already) says why it has two ways.

| The timer | Gets |
|---|---|
| Its `else` only emits events | That `else`, at the end |
| Sets itself again from a stack | Its `else`, at the end, unless that returns in place of code which has run, or aborts |
| Any other | Its turn, at its own time. Calls stay refused, and `on end` waits |

A timer now keeps its place in the code, its caller and the locals that its `else` uses, up to 256 bytes. From rules 9 one that a stack pays for keeps larger ones too, for a larger deposit. After an upgrade that `else` is gone, and the timer keeps its turn.

**A timer from before the switch** kept none of these. It is settled only if its method and its time leave no doubt that an `else` is owed, and its locals are then taken from its arguments. If another place could have set it, or the service has been upgraded, it is dropped as before. No rule can do better, since the same stored bytes then stand for a timer that is owed and one that is not. Each timer that a chain sets after the switch is covered.

**What failed.** At first such a timer was taken for its chain's renewal. A model tester closed a payroll before its start date, and the worker got all 50 from an `else` that was not that timer's.

**Where the locals are gone,** because the timer was set before the switch or they are a stack or too large, the `else` cannot run. The timer gets its turn, so a chain pays one more period before it takes its `else`. If that `else` would only have emitted an event, the timer is dropped as before: no money moves for the sake of an event.

**Changed test.** `ServiceEndTest.anElseThatRenewsTheServiceCanSetATimer` counted on the drop of its chain's last timer. It now allows that timer's `else` at the end, and still none before.

**Still open.** This was filed as fixed, but both exceptions above pay the wrong amount. Under the newest rules, a timer from before rules 8 that two places could have set pays 10 of 50. One whose service was upgraded pays nothing, and an `else` that only emits is lost.
A chain whose `else` uses a local of 300 bytes pays one more period after it is cancelled, even if its timer is new. With 30 bytes it does not.

**To try.** For new timers, charge a deposit for all the locals and keep them. For stored ones no rule is known, but a receipt could say that a timer was dropped.

**Done in 0.9.0.** A service with such a timer fails the review as `dropped-else` ([`OldFlawsTest`](../../calculus/prover/src/test/java/tollgate/prover/OldFlawsTest.java)), so the command and [both libraries](libraries-pay-a-flawed-contract.md) send it no more money. That does not cover one whose upgrade has removed the `else`: only its timers from before are exposed.
