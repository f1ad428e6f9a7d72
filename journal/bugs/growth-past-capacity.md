# Plain calls can grow the ledger past its capacity, and plain output costs no steps

- Ids: K32
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`CutSharesTest.plainCallsThatDrawNothingDoNotEither`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail. [`CutSharesTest.aTimerThatAStackPaysForAddsNoRowsPastTheCapacity`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java), [`CutSharesTest.deploymentsThatEachFitDoNotPassTheCapacityTogether`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) and [`RandomHistoriesTest`](../../ledger/state/src/test/java/tollgate/state/RandomHistoriesTest.java) pass

**Seen.** Timers and plain deployments grew the ledger past its capacity. Sixty deployments in one cut left 631 KiB in a ledger of 256. `RandomHistoriesTest` passed its capacity by 3% at seeds 1 and 2, which [the tape recorder hid](tape-recorder-printed-failures.md). Plain output costs no steps, and can write 5 MB of history a second.

| Cause | Under rules 7 |
|---|---|
| Each plain deployment was compared with the use before its cut, though others had been accepted and had yet to store anything. That was the random histories' cause | It waits unless it fits beside their unused deposits. Each counts for at most 1 MiB, and a sixteenth of the capacity, or one vast deposit would hold everyone up for nothing. Eight seeds pass, and three now run by default |
| A timer that a stack pays for took new room at each turn | A turn that would pass the capacity runs again, and such timers take their `else`. One that frees as much as it adds goes on. Waiting would have held up the service's later timers, which may free room |

**Cost.** Whoever fills the ledger ends a standing payment whose turn adds a row or opens a purse, by its `else`. That turn does its work twice.

**Left.** A plain call that draws nothing is always accepted, so that what is open can close. It cannot be told beforehand from one that adds, nor undone afterwards. Runs that use over 1 MiB, and [unpaid state](../../ledger/state/README.md#runs-that-outgrow-their-deposits), can pass the capacity too. All but the last pay their deposits, so at the default price the whole supply buys twice the capacity. Steps for [output](receipt-bytes-unmetered.md) would break the bounds of programs that are proved already. Nothing was built for these.
