# A liar's small calls of a program with many names make every payment wait

- Ids: `liars/dear-calls-stall-honest-leaders`
- Status: fixed in 0.9.0
- Found by: a model tester, on real validators of one core, on a crowded machine
- Test: [`VerdictsTest.aCheckMakesNoneOfAnEntrysNames`](../../network/validator/src/test/java/tollgate/validator/execution/VerdictsTest.java) and [`IntakeTest.copiesOfACallWithManyNamesShareOneCall`](../../ledger/state/src/test/java/tollgate/state/IntakeTest.java). They count bytes allocated

One liar of four filled its lane with copies of an unfunded deployment, whose program publishes 64 labels. The median wait went from 0.1 s to 8 and 10 s, in two runs. With one label it was 1.2 s. It was not run on 0.8.0.

**Cause.** [A block's cost](../sharing-by-cost.md) counts only signatures and bytes. Each entry made its labels and compared them in pairs as its block was checked, and again in its cut unless an earlier cut had judged it.

**Fix.** [The check makes no call](../rows-over-bytes.md). In a cut, the copies of a heavy entry share one call, and its labels go through a set.

| One thread, without verifying signatures | Before | Now |
|---|---|---|
| Checking an entry with 64 labels | 23 µs, 24 KB | 2.4 µs, 1.4 KB |
| Checking one with 1 label | 3.0 µs | 2.4 µs |
| A cut of 10,000 new copies allocates | 290 MB | under 70 MB |

The tester's run on real validators was not repeated.

**Left.** Entries that all differ each get a call, of about 14 µs and 17 KB, beside a signature to verify. Their refusals listed all 64 names, which took 9 KB and more time than the call. Under rules 9 a refusal lists four. An attached program that has left the cache of 1 MiB is still checked again as its cut runs.
