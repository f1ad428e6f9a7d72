# A flood of large history reads makes other pages of history wait

- Ids: K42, `api/K42-large-reads-hold-small-pages`
- Status: open
- Found by: a model developer, on real processes
- Test: [`FloodTest.aSearchOvertakesACrowdThatKeepsComing`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java), [`FloodTest.aSearchOvertakesACrowdThatHasJustCome`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java), [`FloodTest.aSearchOvertakesACrowdWhoseLargeAnswersFoundNoRoom`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java), [`LargePagesTest.aSmallPageIsServedBeforeACrowdOfLargeOnesAndNoneIsRefused`](../../network/validator/src/test/java/tollgate/validator/history/LargePagesTest.java)
- Exposed: readers of history who ask only a validator that is flooded
- Meanwhile: use the clients, which ask another after a second. Limit connections for each source in front of the API

**How it shows.** 2,000 connections read pages of 900 KB receipts from 12 cuts, as JSON, while another reads a page of one small receipt. Health and submissions are not held up. One run each, on a busy machine:

| With | The small page took |
|---|---|
| No change | over 20 s, twice, and 7 s |
| Dear searches queued apart | the same |
| Also, overruns counted in the line | over 20 s at first, and then 12 to 14 s |
| Also, refused connections put back in the line | 17 s at first, and then 0.8 to 4.7 s |

**Three causes are mended.** A search that would read over 128 KiB starts again in a queue of its own, so it fills no one else's. We had taken that for the whole cause.
Pieces of a large answer were priced at a twentieth of their cost, and so always came before searches; what they overrun now moves the line too.
And a connection whose answer found no room came straight back as a cheap one. Its `busy` now waits in line as the answer would have.

**What was left in 0.6.0.** Until it has run, a flooder's first request looks like any other, and 2,000 turns take 8 s or more. Taking turns by subject fails too, since one large cut serves any number of subjects.
The later seconds are probably spent behind pieces, which still go first. Pricing those in full would starve large answers beside any crowd of cheap reads.

**Seen again on 0.6.0.** A model tester asked for twelve receipts of 300 KB on each of 3,000 connections. A small page got `busy` after 5 s, and came after about 7.5 s. By reading, `HistoryReader` prices every search at 1 ms, and a retry starts at the back.

**Built for 0.7.0.** A quarter of the reads' time goes to the newest cheap read whose connection never gave up a turn. So a page passes a crowd that has come, whatever subjects that asks for, and those who ask again after `busy`. To serve only the newest would starve honest readers in a plain crowd.

**Addresses take turns at that quarter** ([`FloodTest.aSearchOvertakesACrowdThatKeepsComingFromElsewhere`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java)). We had thought that this would need to know the proxies in front. It does not: behind one, it changes nothing.
On a real validator, beside 400 new flooding connections a second from one address, 20 small pages were asked for from another. Before, 18 got `busy` after 5 s. Now all came within 0.24 s.

**Still open.** A crowd that shares the reader's address or proxy, or has thousands of addresses, and keeps coming on new connections, faster than about 60 a second, looks just like so many honest readers until its searches have run. Credit for earlier small pages would not help a newcomer, and a flooder can earn it.
`aSearchOvertakesACrowdThatKeepsComing` is marked as expected to fail. No order can pass it but by luck: its reader is one of 2,001 alike, and a second pays for about 250.

**Cost.** `CrowdedStreamsTest` expected the newest of 100 streams to be crowded out, and now looks among all. Under such a flood, `busy` for a large answer can take over a minute to come.
