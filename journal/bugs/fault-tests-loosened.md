# The witness's default run left out the rounds that failed, and some checks became looser after 0.3.0

- Ids: T1, T7, T8, T11
- Status: fixed
- Found by: a model reviewer, by comparing the tests of two releases
- Test: [`LateDepositsTest`](../../tools/load/src/test/java/tollgate/load/audit/LateDepositsTest.java), [`AuditTest.anAcceptedRunFaultsForRoom`](../../tools/load/src/test/java/tollgate/load/audit/AuditTest.java)

**Mended (T1).** `lie`, `handover` and `handover-missed` ran only if named. They now end the default run. With them it was clean on 8 and on 13 validators, one run each, at 200 deployments a second and with 200,000 purses, where the defaults are 833 and 2 million.
The witness also follows members who join and leave, in two more rounds, and half of its load takes short receipts again.

**Mended (T7, T8).** The audit called a deposit that was missing in its last 5 s unchecked, which counted as clean. It now reads on for those 5 s, and then judges.
It also passed over a run that faulted for room, and excused the payment and the refusals that followed. That is now the violation `never-aborts`. The tests failed before both changes.
One difference from 0.3.0 stays, since the ledger's rule changed: calls, and payments that open a purse, take deposits and so may be refused for room.

**Mended (T11).** `LyingLanesTest` has a third of 300 lanes lie for 70 s again, and passes. No one has seen it fail.

**Checked.** A model that wrote none of them compared the 16 groups of tests that changed with their earlier forms, and found each as strict. `FuzzTest` asks for more proofs, but for a smaller share of its mutants: 4.2% in place of 6.3%.
Of the other rows that had not been judged, T6 and T13 to T15 passed, and T9, T10, T12 and T16 were looser. [The index](README.md) has each.

**Two of the machine's were changed since.** `LimitsTest` ran the deepest program in 512 KiB of stack, and overflowed now and then, by how its methods were compiled. It now has 512 KiB interpreted, and 768 KiB with the JIT's largest frames, which is looser.
Those frames overflow 512 KiB at `835e1fa5` too, and a validator's threads have 1,024. `RationedHistoriesTest` keeps its 2,000 s for its usual seeds. A wider search allows what the promised rate of lending needs, up to 5,000.

**The whole default run,** at its full rate, once each. The machine's 32 cores were shared, with a load average of 50 to 130.

| Validators | Commit | Deployments | Result |
|---|---|---|---|
| 13 | `af88ab94` | 737,402 | Clean |
| 8 | `f76438c1` | 614,344 | **Not clean:** as a validator left, no receipt came for 2,175 ms, of 2,000 allowed. That is [the handover's pause](handover-pause.md). Every other check held |

[The flood bounds](floods-get-more-in.md) are back.
