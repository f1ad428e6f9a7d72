# Since 0.4.0 a call to a large contract writes and works more than its tests first allowed

- Ids: T9, T10, K47
- Status: open
- Found by: two model reviewers, by comparing the tests of two releases
- Test: [`RecordsTest.thatBidWritesUnder8000Bytes`](../../calculus/machine/src/test/java/tollgate/machine/RecordsTest.java), [`RecordsTest.aLargeValueIsStoredOnceHoweverManyTermsHoldIt`](../../calculus/machine/src/test/java/tollgate/machine/RecordsTest.java), [`LimitsTest.soItDoesWithCopiesOfOneLargeValue`](../../calculus/machine/src/test/java/tollgate/machine/LimitsTest.java), [`LargeContractsTest.aLargeRegistryTakesAtMostHalfAsMuchWorkAgain`](../../tools/load/src/test/java/tollgate/load/examples/LargeContractsTest.java)
- Exposed: no result; a validator's disk and time
- Meanwhile: keep large state in keyed messages, and a large value in one of them

When the state moved into pages, four tests were loosened or removed, though none was wrong.

| | The old bound | Now |
|---|---|---|
| Bytes that an auction's 5,000th bid writes | 8,000 | 25,336 |
| Copies of a value that 100 receives hold | 1 | 100, each with its deposit |
| Bytes that one token stores | 32,768 | 46,097, with a list of 3,000 numbers in all 16 fields. Small values and fresh slices stay under it |
| A call's work in a contract of 5,000 entries, against a small one | 1.5 times | 1.66 |

**Cause.** A call rewrites whole pages, and more of them as a table grows deeper. Values lie in the terms that hold them.

**Tried: smaller pages,** which need no migration. They met neither bound, and made the registry's work worse.

| A page's weight | Bytes that the bid writes (8,000) | Work of a registration (46,660) |
|---|---|---|
| 2,048 | 25,323 | 52,101 |
| 1,024 | 25,262 | 53,483 |
| 512 | 25,198 | 62,055 |

So pages were the wrong cause for the bid. Of its bytes, 11,149 are one page, as the list of 5,000 prices lies whole in its term, and 12,677 are four nodes of the pot's stack.

**Not tried.** The first three bounds need large values in records that terms share, as under rules 3. That is another layout of the state and of its deposits, and a migration of all of it.
