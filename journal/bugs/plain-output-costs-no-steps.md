# Plain output costs no steps

- Ids: K32
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`CutSharesTest.longPlainOutputCostsMoreThanShort`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail

**Seen.** 10,000 bytes of plain output took 55 steps. [Output is rationed](receipt-bytes-unmetered.md) in each cut, but can still write 5 MB of history a second. It is no part of the ledger's capacity.

| Attempt | Result |
|---|---|
| A step for each 64 bytes past 256, as in services | A proved program faulted as `ran-dry`, and printed nothing. Its proof does not bound the size of what it prints |
| Take those steps only from what the activation has to spare | 103 steps of the 207 that were due. The author decides what is spare |

A charge needs proofs that bound the size of output, and could not cover code that is stored already.

So for stored code there are three ways, and two break a promise. Charging can run a proved program dry, and cutting the output off loses it. The third is a lower ration, which makes runs wait with their contracts' state, at a stranger's choice. None was taken.
