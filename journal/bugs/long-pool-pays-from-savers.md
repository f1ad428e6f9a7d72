# In a long pool, interest is paid from another saver's tokens

- Ids: `money/long-pool-pays-interest-from-savers`
- Status: fixed
- Found by: a model tester
- Test: [`PoolTest.interestComesOnlyFromWhatALongPoolOwesToNoOne`](../../calculus/machine/src/test/java/tollgate/machine/PoolTest.java)

**How it showed.** 600 savers paid in seven times each, and ten withdrew with interest. At the close one saver got none of its 70,000 back, and the owner got the whole reserve.

**Cause.** Past 4,096 payments a split looked only at the first 512 parties, in the order of their addresses. If the reserve lay further on, it took the first tokens in the stack.

**Fix (rules 5).** The pool and its books are in the same order, so `Surplus` halves the two together and goes into the part that holds the most beyond what it is owed.

**Rejected.** Looking at more parties. Each costs loads, and strangers could make every withdrawal run out of work.

**Cost.** None: a split with books no longer reads 512 lots.
