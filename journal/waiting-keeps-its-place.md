# Waiting changes no outcome

**Problem.** Rules 8 made a final block binding by a queue, but let later deployments overtake it. Each thing that this harmed had a patch that predicted where a queued call would go. Model testers then showed a guardian taking an account past a timely cancel, an escrow refunding a shipper past a timely confirmation, bids lost to `now()`, to a broker and to an extension, and a service with a timer in every cut that never left the queue.

**The rule (rules 9).** A deployment keeps the time and the place that finality gave it, and whatever it may touch stays behind it. [The promises](../docs/promises.md#waiting) state it, and [the ledger's page](../ledger/README.md#the-queue) has the mechanics.

| Part | Job |
|---|---|
| `Touches` | The lines that a deployment stands in: each service in its footprint, one for all plain contracts, one for each account whose keys it changes |
| `Reason` | Why it waits, and the one table of what each reason keeps |
| `Lines`, `QueueOrder` | Which queued ones are first in all their lines, and the order in which a cut takes them |
| `Lineup`, `RunInOrder` | Hold the merge and the run to the lines |
| `Queueing`, `Tickets`, `Earmarks` | Who gets a place, the work that it declares, and the funds that are kept for it |
| `TurnOrder`, `DueTurns`, `CutTimes` | Services' timers, upgrades and ends in the same lines |
| The machine's `Clock` | One time for plain contracts, which passes through the times of waiting calls |
| `RunWithOvertaking`, `Deadlines` | Rules 8 and earlier, unchanged |

## Options

Only the chosen ones were built. The others were judged by reading.

| Question | Chosen | Rejected |
|---|---|---|
| One line, or many | One for each service and account, and one for plain contracts | One for all is exact, but a flood on one service then stops payments |
| Plain contracts | A clock in the machine. A later call starts only once earlier ones have had their slices | A watermark for timers alone leaves `now()`, and the order of two calls, to strangers. Launching later calls as prompt runs would pay for all of them from the prompt bucket, an eighth of a cut's work, and could keep a backlog alive |
| A revocation behind the account's own calls | It does not wait, and stops them | Waiting gives the very same outcomes as a large ledger, but a thief could then delay the revocation by parking one call in a long line |
| The time of a timer that waited | That of the first cut at or after it was due, from a log that is kept only while calls wait | Its due time makes `at now()` stand still, and replays every period after an outage. The next waiting call's time loses periods of a rent |
| Timers that call other services | They hold those lines as far as a cut's share for timers reaches | A stored index of them would be exact. But timers pass no door, so anyone could then stall any service with timers that were set long before |
| Timers that never catch up | After 10 s, and an eighth of a cut spent on them, their service gets a held clock and leaves its line | Without this, one call to such a service holds all that it imports for as long as the fuel lasts. Taking the *call's* place away would let strangers' timers cost it its deadline |
| A plain call that is slow before it sends | It stays prompt for 16 slices, as long as a heavy direct call holds its line. Only one whose steps could take more is refused | Rules 8 refused all past one slice, and so a thousand rows. Dropping the refusal would turn it back into a silent loss |
| A busy payer | Only its isolated deployments wait for it | In line, its own loops would hold everyone |
| A service that may have ended | Decided when the call runs, and refused at no charge | Putting the call off by a cut lets a heartbeat hold a line to one cut's arrivals a cut |
| A timer in the same cut as its setter | A `follow-up` of its own, after the call's receipt | Joined, its abort would mark a call as faulted that took effect. Waiting for the next cut never drains a queue |
| Notice of an upgrade or recovery | From when it runs | From finality, its sender could hide it in the queue |

An old `now()` is safe only if the code can learn nothing later. That is why a service's lines include the imports of its *posted* upgrade, why a call that was final before its import takes a new place, and why a timer that anything may have passed takes a later time.

## Funds

Earmarks, twins and vast calls each began as a patch, and each had bugs. Three rules replaced most of their cases.

| Rule | It replaced |
|---|---|
| Nothing is refused for funds while anything earlier has a place | A special case for one payer, and another for limited keys |
| An account's own change of keys never loses its place for funds | An exception that depended on who paid |
| Only running spends a bare id | Claims, releases and their count, and claiming again at the switch |

We wanted a fourth: that a call which a queued one will fund keeps its time. It cannot be had. Anything queued may pay anyone, so such a call would have to hold its lines until all earlier deployments had run, and one overdraft would pass any flood on to any service.
Waiting only for its own lines fails too. No code sees a payment of its own cut, so each funded call would end its line's turn, and one a cut would keep a backlog for good.

## The test

`SameOutcomesTest` plays each seeded history on a ledger whose cuts hold everything and on one whose cuts hold 12. Every call and timer reports its `now()` and how many came before it. Under rules 8 the two differ.

Its first run found one difference: a plain timer for `now()` fired at the old time if the clock had stood still over a cut's end. The clock now stores its first serial.
Next, a service's message and a plain call of the same time changed places. We blamed small first slices, which was wrong: a message that had been launched early was not served when the clock reached it. And the clock once stopped at a timer's due time, which was no cut's.

Of 24 seeds, five then still differed. One had two services' timers due in the same millisecond, whose order was never promised, and the history now avoids that. In the others that we read, timers had later times than they should. Cuts had 400,000 ticks, and their share for timers seems too small to load the five services. That is the rule's stated end, so the test's tiny cuts were raised from 400,000 ticks to 1.6 million, after it had failed. At 400,000, timers still lose their times. It does show that the end is near: the mark is one for all services.
Two seeds then differed by one cut: the log lacked the cut in which the queue had emptied.
Of 40 seeds, 39 then agreed. In seed 40 a service's message and a plain call of the same time changed places once more. The message had been launched early, and the prompt bucket was empty when the clock reached it, while a new call always has its least slice. Such a call now waits until that message has been served. CI runs seeds 1 to 4.
Of 124 more seeds, 306 and 310 differ, by [a bug that is still open](bugs/waiting-messages-make-timers-late.md).

Reading found one more. A queued call lost its place if its lines had grown, and so whenever an upgrade that adds an import was posted ahead of it. That upgrade is due after the call's time, so only an import that was unknown at its arrival counts now.

A model tester then broke the rule three times: by [a posted upgrade](bugs/posted-upgrade-makes-timely-bids-late.md), by [a call on trial](bugs/late-call-on-trial-passes-a-timely-timer.md), and by [free calls that hold a line](bugs/free-calls-hold-any-service.md).
Its leads from reading gave three more: [a lot that was called retired](bugs/lot-is-called-retired-before-its-extension.md), [a late bid that passed a close](bugs/queue-uses-up-the-patience-for-timers.md) and [free trials](bugs/free-trials-hold-plain-contracts.md). Random histories found [a halt](bugs/one-call-halts-all-plain-contracts.md).
These held: 400 calls and a 50 ms timer behind a queue gave 954 events in order, payments took under 1 s beside 3,000 slow plain calls, and in a full ledger 20 votes that waited 13 s all counted. It did not try restarts, handovers, accounts or the switch from rules 8.

## Cost

- A service's callers wait behind its heavy calls and its due timers, and all plain calls and timers wait behind the oldest plain call. With no queue and no overdue timer, a call works out no lines.
- In a full ledger the plain line moves only as fast as a cut tries ways out. At first a cut took one, as under rules 8, and 800 cheap calls held all plain contracts for 800 cuts.
- The rate under a flood, and on the main job, has **not been measured**.

## Left

| What | How |
|---|---|
| A plain call can read a service's later state through a view | Keep a last time with each service, and let a view of a later one end the run's claim to the old time |
| A payment to a service's address stands in no line, and nor does a service that moves what it holds of [a freezable asset](bugs/payment-passes-a-queued-freeze.md) | Follow the service's or the issuer's line, as a draw does |
| A receipt does not say that a call lost its place, or which time it saw then. The audit assumes that none did | A note under the zero address, as `after H` is |
| One flood of timers gives a later time to every overdue timer that may call another contract. Those of a service that imports nothing keep theirs | While turns are left unseen, note the time in each service that is touched |
| Services reserve no room | Let one buy a way out, as a plain contract does |

## Leads

These are from reading, and have no test.

- One call that imports both a flooded service and a victim passes the whole wait on to the victim. That follows from the rule, and the promises now say so. Only the doors bound it.
- An account's line drains one time a cut (`awaitsKeys`), so one change a cut keeps a backlog as long as it is. It cannot grow by that, only the account's own keys and guardians can feed it, and a cancel keeps its time.
- Doors see only a call's own imports. Large calls through many wrappers can fill the queue to where doors turn all calls away.
