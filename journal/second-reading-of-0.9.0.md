# A second reading of the tests that changed since 0.8.0

**The problem.** The authors of fixes had changed over ninety files of tests, and eased the audit. A test that its own author changes may no longer show what its name says. A model that wrote none of the code read each removed line beside its old form. Where strictness was lost it restored that, and planted a fault in a copy of the product.

## What was weaker

| Test | What it had lost, or never had | Now | The planted fault that trips it |
|---|---|---|---|
| `VerdictsTest` | The places of invalid entries, the bound of each entry, and its demand | Four different programs, with each of the 16 choices of forged ones. Bytes, id, bound and demand are compared with a lone check | Each row takes the block's first bound. The other seven tests passed with it |
| Seven stories that run with leaps and without | With leaps they took a fetch or a leap, and a leap of any size | They must leap and fetch one snapshot fewer. One bounds the leap's bytes as it does the fetch's | None was planted |
| `LyingLeaderTest`, two stories | With leaps on, a region could have kept up with no cut fetched | It must not leap | None was planted |
| `CutsInARowTest` | Its rows end early. One seed had 57 in the first 5 s, 9 in the 7 s around the crash, and none from the handover on | The old story stays. In a new one, jobs stall at random, and each phase must have rows. It passes on 12 seeds | No seal is offered |
| `SkippedHeightsTest`, `LackedCutsTest` | Any reason for withholding passed | Only that it is filling | It says `busy` |
| `MovesTest` | A skipped price had to be an error. A shared helper came to take a fault too, which `--allow-faults` lets through | The old rows demand an error | None was planted |
| `ServiceEndTest.anElseThatRenews…` (K70) | Its service hid the event of an `else` at the end | There is none before the end, and exactly one in all | None was planted |
| `LastCopyTest.cutsThatFillPart…` | It passes if fetched cuts are only synced later | `CutLogFaultsTest` cuts the power at once | The sync in `CutLog.fill` is removed |
| The audit's check of refusals (K71) | [It excused a timely call that was refused as late](bugs/audit-excuses-a-timely-call-refused-as-late.md), and no test ran it on a ledger that queues | Both are mended | The ledger compares an end with its cut's time |
| `Page.touchHeads` | [A fix with no test](bugs/touch-of-a-page-races-its-seal.md) | `PageTest` | The old line |

## What was as strict

| Test | Why | The planted fault that trips it |
|---|---|---|
| The audit's excuse for a bid behind a queued close | The close must have been final before the bid. A new assertion has the bid final first | It compares with the refusal's time |
| The audit of kept labels (K71) | A unit may stay only past the free share | The ledger keeps a unit for every label |
| `BareIdsTest` | `see-twin` is more exact than `no-room`, and one payment is still asserted | The twin runs. It gets the other reason |
| `bindings.test.ts`, a stranger's serial | Only its set-up changed | Serials are read as safe numbers again |
| `WorkersWithSlackTest` (K67) | It is unchanged, and passes under `nice -n 10`. The fault was the product's | None was planted |
| `tools/handover-mixed` (K72) | It has checked the cause [since 0.7.0](bugs/mixed-handover-resumed-anyone.md). It passed once on this release, and resumed one validator | Of four made-up logs, it resumes on none of the three without cause |
| Consensus's `HandoverTest`, which replaced `FirstCutTest` | The first cut must still reach everyone | It goes to the relays alone |

These were only read:

- **K70.** The timer in a full ledger gained a lower bound. The early end's abort has both outcomes. Of the three rows of `LocksTest` that now deploy, two have a larger twin that is refused, and in the third no token leaves the pot. The five contracts changed only `split(n) else ()` to `upTo(n)`. The two tests of `submit` were expected failures, and their successor refuses the same program when it is built.
- **Rules 9 changed the right answer** in `EarmarksTest`, `AfterTheEndTest`, `FinalButNeverRunTest`, `DryRunRouteTest`, `LateCallsTest` and `CutSharesTest`. Each asserts the new one exactly. `MixedTrafficTest` leaves out queued receipts, as `CertifiedRun` does.
- `ObjectionsTest` now allows no lost term where it allowed one. The changes to `KeptNamesTest`, the command's `AuditTest` and `AccountsTest`, and TypeScript's tests add cases or follow a documented change.
- `CrewsTest`, `ElectionTest`, `HealingTest` and one story of `LyingLeaderTest` now run on twelve seeds. `CrewsTest` still bounds its fetches on one seed alone. `RandomHandoversTest`, where it has no operator, draws no harm that would need one, so those runs meet other faults than before.

## Aims that were changed

Three expected failures were replaced by tests that ask for something else. Each has its reason on record, and none had passed before.

| The old demand | The new one |
|---|---|
| A door admits nothing from the instant that its links fail | [It answers each sender within 2 s](bugs/cut-off-door-admits.md), and what it admitted runs later |
| A close waits under three cuts behind trials that fail | [Under twelve, and each trial pays](bugs/free-trials-hold-plain-contracts.md) |
| A TypeScript page whose cuts have other voters takes 4 pairings | It takes 13 for 50 cuts |

One passing test was replaced by its opposite: a busy validator had to rest between pages of cuts, and [now must not](bugs/busy-new-disk-never-fills.md).

**Not done.** The many tests of 0.6.0 that were never seen failing (K72) were not gone through.
