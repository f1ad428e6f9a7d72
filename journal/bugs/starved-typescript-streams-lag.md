# TypeScript streams lagged by 123 s in a starved process

- Ids: K40
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** TypeScript streams of a subject with 15 receipts a second lagged 123 s in a starved process.

**Cause.** Not confirmed. See [journal/promises-checked.md](../promises-checked.md).

**Measured.** One certificate takes about 30 ms of CPU, and only neighbouring heights share one. So 15 receipts a second in scattered cuts need nearly half a core, and a page of 50 takes 1.5 s, which fits what was seen.

**Lead.** A trial outside the client checked 50 signatures as one sum with random weights. On a busy machine that took 0.3 s with up to five sets of voters, and 0.7 s with 50. It is not in the client. It would raise the rate at which a stream lags, but not bound the lag. The feed needs one pairing a page.

**Seen again on 0.7.0,** by a model tester on saturated cores: lags of over 100 s with no gap, and five submissions that took 33 s against a patience of 30. Java lagged by 3 s at most.
