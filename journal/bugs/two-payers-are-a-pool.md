# Two payers' stacks in one join pass for one party's

- Ids: `break-heap/join-of-two-payers-is-no-pool`
- Status: fixed
- Found by: a model tester, who was set on the first fixes
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A join took a bond from one party and a price from another, joined them and split off the price. It proved, though the rest went home with no telling whose it was.

**Cause.** If a receive read `caller()`, the prover took every stack that it got for that caller's.

**Fix.** That holds only where one of its binds is on a name that others can send on.

**Cost.** Such a program is now `pool-refund`, as it was without `caller()`.
