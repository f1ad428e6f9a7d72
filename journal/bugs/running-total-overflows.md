# A running total that gains a time or a pot's count on each call can overflow, and lock the pot

- Ids: `break-prover3/sums-of-products`
- Status: open
- Found by: a model tester, as a lead, and then `tollgate run`
- Test: [`OpenBugsTest.aTotalThatSixCallsOverflowIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java)
- Exposed: a contract whose state adds `now() * rate`, or a multiple of the whole pot's count, on each call
- Meanwhile: add only what is new, such as `(now() - last) * rate` or the count of the call's own payment

**How it showed.** With `total + now() * rate` and a rate of a million, the program proves and deploys. The sixth call and every later one fault with `overflow`.

**Cause.** [`deploy`'s ranges](time-overflows-a-product.md) check products and not sums, and take a running total to stay within the supply or the time.

**Why it is open.** Counting each step 2³² times would refuse every total of payments. A fix must tell a step that is new from one that counts the same tokens or time again. None was tried.
