# A returning validator can take over 60 s to serve again

- Ids: N23, N28, K33
- Status: open
- Found by: a model developer, on real validators
- Test: [`SlowFetchTest.oneThatHasMissedFewChangesOfALargeLedgerServesInAMinute`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java) is expected to fail, and `oneWhoseLedgerIsColdDoesNotTradeItForAnotherAgainAndAgain` passes
- Exposed: validators with little spare CPU or a large ledger
- Meanwhile: leave CPU to spare, and take the next validator down only when the last is ready

| Case | Seen | Cause |
|---|---|---|
| 97 of 300 return at the peak with other shapes, on about a core each (N23) | 18 of 224 took over a minute. With 20 million purses a wiped one was ready after 195 s | Too little spare CPU for the replay, and a fetch of changes takes as many round trips as the whole |
| A power cut everywhere, with a large ledger (N28) | No receipt for 38 to 57 s | A replay from cold disks |

Neither was measured again at that size. The test models the first, with a cost for each chunk.

**Tried.** On four real validators with 6 million purses, at a load average of 74 on 32 cores, one that had missed 2,048 heights served after 4.4 s, and a wiped one after 8.3 s. The fetch of changes took 153 ms for 1,025 chunks.
So a round trip for each chunk matters only with hundreds of thousands of them, and the slow cases that were seen lacked CPU for the replay.
Skipping unchanged chunks would not help either, since a minute of the peak changes nearly all. Checking several chunks in one job would pass the test, and gain nothing real.

**Fetches without end are mended.** [On 300 validators](../300-validators.md), those who took up to 104 s had fetched again and again. A fetch replaces the ledger, and a new ledger is cold, so it loses ground at first. That called for the next fetch.
The simulator shows it if each ledger runs at a third of the network's pace for 15 s. That coldness is assumed, and the fix was not tried on 300. There were two faults:

| The validator | Fault | In 60 s, before | Now |
|---|---|---|---|
| is wiped | A fetch counted as progress if it halved the gap, though it only won back what the last ledger had lost | At least five fetches, and not ready | At most two, and it keeps up |
| falls behind | Each fetch ended within the 100 heights in which it may serve, which made it forget that it had fetched | Seven or eight, and not ready | The same |

A fetch must now leave half the gap that the last one left, or its ledger gets 600 more heights in which to warm up. That is forgotten only within 32 heights of the network, and 10 s after the fetch.
The cost: a validator that can never keep up stays out for longer between fetches, where it had served for moments.

**[Leaps](../leaps.md) mend the race with the network,** if peers still have the changes, which is for a minute or two. `SlowFetchTest.itDoesIfPeersStillHaveThoseChangesInMemory` is the failing test's story with them, and passes.
On four validators of one core at 80% of the limit (`load/return-at-80-percent`), one served after 37 to 48 s, where it had taken 69 and 97. The target of 30 s is missed: it is at the present after about 20 s, and spends the rest compiling.

**What remains** is that warm-up, and a longer absence on a core that is too slow for even one fetch in 60 s.

[Slow liars](slow-liars-hold-a-fetch.md) and [slow links](slow-links-never-fetch.md) are mended.

**Seen before 0.8.0.** A model tester wiped one of four validators at about three quarters of their limit, on five shared cores. It was ready after 59 s in one run, and 90 s in another.

**Since then** [a return fetches less, and compiles sooner](../coming-back.md). On four validators of one core at 6,400 a second, a wiped one served after 42 s, where it had taken 51. A second model tester saw returns take 17 to 43 s, on shared cores at 2,400 a second. The run of 90 s was not repeated.
On 300 real validators at 10,000 a second, 74 of 75 served within 60 s, and one took 171. So it stays open for machines that can only just keep up.

**In 0.9.0** [a wiped one builds no genesis, and a large ledger leaps further](../returns-at-full-load.md). Here a wiped one served after 26 s where it had taken 38, and one with 20 million purses in 1 GiB after 29 s, where it had not in 65. The warm-up is as it was.
On 300 at 10,000 a second the median was still 39 to 40 s, and 22 of 174 took over a minute. About ten of 75 new disks were `ready` within 150 s: [that entry](../returns-at-full-load.md#on-300-real-validators) has the causes.
