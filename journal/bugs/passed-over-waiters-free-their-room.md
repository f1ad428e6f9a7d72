# The queue of delayed deployments could outgrow its limit

- Ids: `passed-over-waiters-free-their-room`
- Status: fixed
- Found by: a model tester, by reading
- Test: [`LongWaitsTest.java`](../../ledger/state/src/test/java/tollgate/state/LongWaitsTest.java)

A cut examines delayed deployments only until their imports come to 384 KiB of programs. Those that it passes over count as waiting for the ledger, which freed their room among those that wait for funds.
With 24 purses that each called a service of 40 KB, 5,333 waited where both halves together allow about 4,650, and each further purse added 246.

**Fix.** Under rules 6, one may wait for funds only while the whole queue is within the sum of its halves' limits. That covers every reason for which a waiter changes halves. Earlier rules keep the fault.

One that first lacked an import was also [rationed](rationed-waiters-for-funds.md) for as long as it then waited for funds. The cut that finds its imports now clears that mark.
