# The scripts of old bugs, on 0.9.0

**The question.** Do the bugs that model testers showed on 0.4.0, 0.6.0 and 0.7.0 stay fixed? Their scripts drive real processes. A model that wrote none of the code ran them on `7f1ecbe5`, two or three at a time, on four cores that a tester shared.

**157 of 280 ran, and none showed a regression.** The rest, and the large ones, had no time. That commit lacks the last changes to the ledger, to filling and to handovers, so run them all again before the release.

| Found on | Kind | Scripts | Passed at once | Showed | No answer | Not run |
|---|---|---|---|---|---|---|
| 0.7.0 | All | 26 | 25 | 0 | 1 | 0 |
| 0.6.0 | Halts | 11 | 9 | 1 | 1 | 0 |
| 0.6.0 | Cuts | 11 | 10 | 0 | 1 | 0 |
| 0.6.0 | Money, books and signing | 69 | 64 | 0 | 5 | 0 |
| 0.6.0 | Saved data | 25 | 4 | 0 | 3 | 18 |
| 0.6.0 | Clients, requests and time | 36 | 3 | 0 | 0 | 33 |
| 0.4.0 | Runs | 12 | 10 | 2 | 0 | 0 |
| 0.4.0 | Money | 24 | 16 | 0 | 2 | 6 |
| 0.4.0 | Halts, saved data, clients and requests | 66 | 0 | 0 | 0 | 66 |

## Those that showed

| Script | Here | On 0.8.0 |
|---|---|---|
| `N2-strangers-hold-a-contract`, a known issue | A call was held for 51 s | 54 s |
| `N40-deadline-beats-call`, [a known issue](bugs/deadline-beats-endless-call.md) | The slow call was refused, and timers were 8.0 s late | Refused, and 5.6 s |
| `log-stays-after-state-shrinks` | The log ended at 78 MiB, and then at 61. The limit is 64.6, and the bug left 186 | 59 MiB, in one run |

The last is not explained. The code that begins a new base is that of 0.8.0, and the script moves the clock by steps that a busy machine may blur. Repeat it on quiet cores.

## Nine that documented changes have outdated

Six were mended in a copy, with their verdicts' conditions unchanged, and then passed.

| Script | What changed | The copy, or the test that stands for it |
|---|---|---|
| `full-ledger-aborts-a-call-that-adds-nothing`, `K9-foreign-home-voids-an-auction` | A call must name the asset that it draws | Names it |
| `name-verifies-swapped-imports` | `call` refuses a false source | Adds `--allow-faults` |
| `terms-by-id-hides-upgrade` | TypeScript pays only reviewed code. This one is new in 0.9.0 | Calls `relyOn` |
| `given-pin-is-replaced` | An ended service keeps its label, so no other can take it | Gives a wrong pin |
| `many-homes-take-quadratic-time` | A split's `else ()` is refused | Says `else abort` |
| `one-bad-bit-deletes-later-cuts` | [Validators keep their cuts](keeping-cuts.md), so the wait for pruning never ends | `LastCopyTest.aLostLengthCostsOnlyItsOwnCuts`. It fails with the old bug planted |
| `fetched-cuts-never-written` | The same | `LastCopyTest.cutsThatFillPartOfAGapOutliveAPowerCut`. It does too |
| `only-program-locked` | Its purse is now refused | `SignedAsShownTest.aPurseIsNotBoundToAProgramThatAStrangerCanStop`, which was not run here |

There may be more among those that were not run.

## Others that gave no answer

| Script | Why |
|---|---|
| `liar-makes-honest-ignore-each-other` | Terms changed too quickly. It passed the second time |
| `final-block-never-runs` | No call reached the follower's files in its 2 s, in three runs here and one on 0.8.0 |
| `restart-of-all-loses-archived-cuts` | The validators took over 24 s to start. It was not repeated |
| `sealed-auction-late-bid` | The machine was too slow. The second time, its slow contract was not published. It ends the same way on 0.8.0, and was not traced |
