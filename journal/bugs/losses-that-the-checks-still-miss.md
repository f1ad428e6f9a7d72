# Some sources that lose a payment or a timer still prove

- Ids: none
- Status: open
- Found by: a model tester, trying other inputs of the fixed kinds
- Test: none
- Meanwhile: put a payment and its send under one `try`, take amounts as `Nat`, and `require` a timer's time to be before `endsAt()`

| Source | Seen |
|---|---|
| A timer with `else abort`, due after an end that `on start` fixed | It neither aborts nor fires, and a worker gets nothing |
| A standing payment whose timers are set from `now()`, while a stranger fills the ledger past the service's end | The landlord got 1,000 of 5,000. With fixed due times, all is paid |
| 700 tokens that another service holds for one that then ends | They return after the end, and miss the heir. `estate(address, heir)` aborts |

By reading, `on end` could also see a flag that a timer's `else return` would have skipped.
