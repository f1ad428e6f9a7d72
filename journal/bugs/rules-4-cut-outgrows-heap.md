# Under rules 4, a cut can still write or import more than the heap holds

- Ids: N41
- Status: open
- Found by: a model developer, looking for more of [this kind](heavy-terms-fill-heap.md)
- Test: [`HeavyTermsTest.whatACutWritesUnderRules4IsBounded`](../../calculus/machine/src/test/java/tollgate/machine/HeavyTermsTest.java)
- Exposed: networks that have yet to switch to rules 5
- Meanwhile: upgrade every validator. If such a cut is final already, run it once with a larger `-Xmx` in `TOLLGATE_NODE_OPTS`

Rules 5 limit both of these, and rules 4 must keep their results.

- Each of a batch's deployments can fire a contract of 4 MiB and leave the firing stored. Sixteen such firings take 55 million ticks and allocate 544 MiB, against 10 million and 69 MiB under rules 5.
  A full batch would write 600 MB, which the store takes in memory. That size was not run.
- Each cut loads every program that any delayed deployment imports, and a program stays loaded until the cut ends. This is from reading the code.

The working set cannot let go of either. What a cut writes is its result, and the analyses of a program are compared by identity, so there may be only one copy.
A fix would need a store that takes a cut's writes in parts.
