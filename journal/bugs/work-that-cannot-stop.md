# One firing or one term takes a cut several times past its limit

- Ids: N41, `break-heap/heavy-deadlines-stall`
- Status: fixed
- Found by: earlier reviews by models, a model developer and a model tester
- Test: [`HeavyTermsTest.aJoinOfTheHeaviestMessagesKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java), [`HeavyTermsTest.theDeadlineOfTheHeaviestReceiveKeepsACutWithinItsLimit`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java), [`HeavyTermsTest.filingNamesCountsNoneOfTheirOwnersPrograms`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)

**How it showed.** With 24 deadlines of 4 MiB due at once, other deployments waited up to 3.4 s on a busy machine. The buckets were in debt for what those cuts had done.

| Part of N41, under rules 5 | Dearest cut before, in million ticks | Now | How |
|---|---|---|---|
| The deadline of a receive that holds 4 MiB of nested lists | 14 | 5 | The term was just too large for the working set, so it was decoded again to be run and again to be stored. The set now holds 96 MiB |
| A join of 16 messages of 1 MiB of nested lists | 50 | 8 | A join and its messages may weigh 5 MiB, as any other receive with its message can. Past that the arrival is turned away |
| Filing 80 names whose owners have programs of 45 KB | 28 | 6 | A page that is read only for its index counts no program |

[Pages' programs](heavy-terms-fill-heap.md), the delayed queue's imports and [nodes that cost no ticks](unmetered-nodes.md) were mended before. [Filing itself](filing-names-cannot-stop.md) still cannot stop.

**Cost.** Up to 48 MiB more heap. A join of over 5 MiB is `size-limit`. Rules 4 served one of up to 8 MiB, and a heavier one if the same cut had loaded its messages.

**Rejected.** Values that stay encoded until they are used, and move by copying: one name in each would force them open, to be filed.
