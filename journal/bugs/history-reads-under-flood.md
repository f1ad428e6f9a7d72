# A flood of large history reads makes other pages of history wait, or time out

- Ids: none
- Status: open
- Found by: a model developer, on real processes
- Test: [`LargePagesTest.aSmallPageIsServedBesideACrowdOfLargeOnes`](../../network/validator/src/test/java/tollgate/validator/history/LargePagesTest.java)
- Exposed: readers of history who ask only a validator that is flooded
- Meanwhile: use the clients, which ask another after a second. Limit connections for each source in front of the API

**How it shows.** 2,000 connections read pages of 900 KB receipts from 12 cuts. A page of one small receipt then took 12 s or more, or was answered `busy` after 4 s. With 3 such cuts, which stay in the cache, only the first 16 s were slow.
Health and submissions are not held up.

**Cause,** from the code and those timings. A search's cost is not known until it has been made. So each pays the same for its turn, and all then wait in one queue of 1,024 for the disk, first come first served.
We had blamed [the reserving of answers](../reserving-answers.md), but there small ones do overtake.

**Why it is left.** Trying each search with a small allowance first, and queueing those that exceed it apart, would end the `busy`. It would not end the wait: until it has run, a flooder's request looks like any other,
and 2,000 turns take 8 s. Taking turns by subject fails too, since one large cut serves any number of subjects. No answer is wrong, and the clients move on.
