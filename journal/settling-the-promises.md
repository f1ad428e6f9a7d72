# Settling the promises

A model compared the requirements with the documents of 0.6.0. It found 22 places where they disagreed, and nine promises that had become weaker since 0.5.0.
The rule for each: the requirements and 0.5.0 are the promise. Fix the system, or list the gap as a bug. Correct a document only where it misdescribed what was always meant.

| | Matter | Settled |
|---|---|---|
| 1 | When a deployment is saved | [A bug](bugs/final-cut-drops-deployments.md) |
| 2 | Crediting a customer | [Coins carry their origin](origins-of-money.md), and there is one rule |
| 3 | Which service a call reaches | [A label is kept](bugs/early-end-frees-the-label.md) until the declared end |
| 4 | Running short at run time | Neither case spends past the proof. A toll is another's price, and a view's 128 steps are a limit that the reader signed. Both stay as documented |
| 5 | A call on a full ledger | An accepted call can abort for room, which is [the price of a ceiling](bugs/growth-past-capacity.md). The page on costs now says so |
| 6, 21 | Programs that are too new, and version 4 | Two documents were out of date |
| 7 | How many may lie | [Over a third, or a draw](witnesses-by-lot.md) |
| 8 | How long receipts last | The hour is restored |
| 9 | The deposit that `sign` shows | It is the writer's word, and is shown as that. The ledger's page said otherwise |
| 10 | Connections at a handover | A follower's go on too. One sentence was out of date |
| 11 | A return in 60 s | [A bug](bugs/slow-return.md) |
| 12 | The size of a merge | The required round is a test of how the merge scales, which the benchmark runs. A network takes that many over several cuts |
| 13 | An overload | [A bug](bugs/waits-near-the-limit.md) |
| 14 | A refusal is free | A long window's unit is held, and comes back. The page on costs now says so |
| 15 | When a plain timer fires | [A bug](bugs/deadline-beats-endless-call.md) beyond what full cuts force |
| 16 | How old a balance can be | A validator's bound is 10 s. A client allows 30, since its own clock may be wrong |
| 17 | Starting at 0 | The command's `0` is the libraries' `0.0`, and it says what it passed over. [The silent case is fixed](bugs/reader-skips-a-down-archive.md) |
| 18 | An ended service keeps nothing | What cannot be paid waits for its heir. The promise now says so |
| 19, 20, 22 | A call after the end, `denied_disk`, and streams | One document each was out of date |

| Weakened in 0.6.0 | Now |
|---|---|
| A restart of all needs no operator | [A bug](bugs/restart-of-many-needs-resume.md) |
| A receipt is kept for an hour | Restored |
| An accepted run never faults for room | As in row 5 |
| The dearest cut takes about 100 ms | [A bug](bugs/cold-cut-of-payments.md) |
| What a flood costs others | [A bug](bugs/floods-slow-honest-users.md) |
| Credit deposits by positive payments | Restored under rules 7 |
| A total for each party can lock the pot | [A bug](bugs/turnover-overflows.md) again |
| Queues and frames have ceilings | Restored, and held by `EveryRouteTest` |
| Each id is judged once | Its other half, that it is judged at all, is row 1 |
