# In a backlog of long calls, an entry can seem missing while a call that has it waits for other state

- Ids: none
- Status: open
- Found by: a model developer, with a variant of a model tester's find
- Test: [`LongSearchTest.soItDoesIfACallWaitsForOtherStateWhileItHasTheEntry`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java)
- Exposed: contracts that test with `until now()`, and take a second message or call a private contract before they put the entry back. Only when calls are long, as with thousands of keys that the index does not know, and over 10 s behind
- Meanwhile: use an Int, a String or a ByteArray for the key, and put the entry back in the body that took it

**How it shows.** The `else` runs for an entry that exists, so a one-time payment is made again.

**Cause.** Nothing waits for a long call for over 10 s, so old calls cut into one another. One then parks, with the entry in hand, for state that another has. [The check of the `else`](long-searches-pay-twice.md) sees only queued work, and not parked receives or what is passed to a private contract.

| Considered | Why not |
|---|---|
| Counting parked receives too | One may wait for days, and `until now()` is also how a program asks whether its state is busy |
| Never passing a long call | A stranger's loop would hold a contract for as long as its tokens last |

**What would fix it.** Treating the short stretch of a long run's call, between its searches and loops, as a short call, which nothing passes. That changes every queue's tiers, and was not tried.
