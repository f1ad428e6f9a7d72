# A crowd of readers could hide a fork

- Ids: none
- Status: fixed
- Found by: a model tester, by reading, and a model developer, in the simulator
- Test: [`ForkTest.aCrowdOfReadersHidesNoFork`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java)

**How it showed.** With 1,024 reads of history waiting, a validator was shown a quorum's certificate that contradicted one on its disk, and stayed `ready`.

**Cause.** Its look-up went into the clients' queue, and was dropped when that was full. A start asks its peers for only 8 s.

**Fix.** Those look-ups have a queue of their own, and a fifth of the worker's time. Each peer can add two a second.
