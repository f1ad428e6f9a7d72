# A look-up with another entry in hand made that entry seem missing

- Ids: `programs4/two-lookups-pay-twice`
- Status: fixed
- Found by: a model tester
- Test: [`PassedCallsTest.anEntryIsMissingOnlyOnce`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)

**How it showed.** A bank's `transfer` took the sender's account and looked for the payee's, both with `until now()`. On an idle network, three transfers to a missing payee and an `open` in one cut paid the sender's welcome gift again.

**Cause.** A look-up that finds nothing was parked until the next cut, with the first entry in hand, and other calls went on meanwhile. The manual advised against that, but nothing refused it.
Generated histories showed two more ways, once calls are long: two transfers each take one entry and miss the other, and a call takes the empty entry that another sent for its own test.

**Fix (rules 5).** One pass over a program finds both shapes: `until now()` while an entry is in hand or has yet to be added, and an empty entry that is sent with no state in hand. In such a program:

- No call or timer begins a look-up while another is midway. It finishes that one first, in its own slice and in whichever version. If that one waits for room, it waits too.
- If it has the first shape, a look-up that finds nothing runs its `else` at once, as part of the call.

| What failed | Why |
|---|---|
| Having an `else` wait for parked look-ups | Two that each have the other's entry wait for ever, so one must still be told a lie |
| Answering at once only where an entry is in hand | A transfer would miss a payee whose `open` came earlier in the same cut |
| Putting calls aside, to ask again in each cut | In an upgraded contract their asking starved the call that they waited for. They now do its work |
| A refusal by the prover | Considered only. It does nothing for running contracts, and would have to be exact, where this may err towards yes |

**Cost.** Such a contract behaves as if it had a lock: a caller's long loop that could lead to an entry holds up its other look-ups, and the deadlines behind them, past 10 s. The `else`'s output is in the call's own receipt, and not in a follow-up.
No example has either shape.

**What it does not cover.** A call that waits for another program, for a timer or until a later deadline is no longer midway, and an entry in its hand counts as missing. That is how a program asks whether something is busy.
