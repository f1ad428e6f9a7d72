# The witness's default run left out the rounds that failed, and some checks became looser after 0.3.0

- Ids: T1, T7, T8, T11
- Status: open
- Found by: a model reviewer, by comparing the tests of two releases
- Test: [`LateDepositsTest`](../../tools/load/src/test/java/tollgate/load/audit/LateDepositsTest.java), [`AuditTest.anAcceptedRunFaultsForRoom`](../../tools/load/src/test/java/tollgate/load/audit/AuditTest.java)
- Exposed: no user directly; the tests could miss a bug
- Meanwhile: read the audit's list of what it could not check

**Mended (T1).** `lie`, `handover` and `handover-missed` ran only if named. They now end the default run. With them it was clean on 8 and on 13 validators, one run each, at 200 deployments a second and with 200,000 purses, where the defaults are 833 and 2 million.
The witness also follows members who join and leave, in two more rounds, and half of its load takes short receipts again.

**Mended (T7, T8).** The audit called a deposit that was missing in its last 5 s unchecked, which counted as clean. It now reads on for those 5 s, and then judges.
It also passed over a run that faulted for room, and excused the payment and the refusals that followed. That is now the violation `never-aborts`. The tests failed before both changes.
One difference from 0.3.0 stays, since the ledger's rule changed: calls, and payments that open a purse, take deposits and so may be refused for room.

**Mended (T11).** `LyingLanesTest` has a third of 300 lanes lie for 70 s again, and passes. No one has seen it fail.

**Left.** The witness's whole default run has not been made at its full rate. No one but their authors has checked these changed tests:

| Area | Tests |
|---|---|
| Machine | `SmallHeapTest` in place of an allocation bound in `HeavyTermsTest`; that class's join of the heaviest messages; `LimitsTest` on names of other programs; two cases of `CollectorTest` |
| Consensus | `LyingLanesTest`; the planted slow fetch of `PlantedBugsTest`, which has a new story |
| Storage | `ShelfTest` on a full disk; the validator's `DoorTest`; the set-up of the healed split in `ShortReceiptsTest` |
| Clients | `SubmitTest` and `network.test.ts` on a lone liar; "one that has left"; `EventsFromZeroTest` |
| Prover, audit | `FuzzTest`, which has twice the mutants and asks for 100 proofs in place of 75; the cases of `AuditTest` on a fault for room |

[The flood bounds](floods-get-more-in.md) are back.
