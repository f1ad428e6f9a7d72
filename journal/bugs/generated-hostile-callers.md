# Generated contracts showed faults that the prover's checks did not know

- Ids: `generated/hostile-callers`
- Status: fixed
- Found by: a generated test that a model wrote
- Test: [`HostileCallersTest`](../../calculus/machine/src/test/java/tollgate/machine/HostileCallersTest.java), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

Three rounds of testers had found holes in these checks by reading. The test needs no reading: it mixes ways to keep state, take calls and close, fills them with random code over every primitive, and sends hostile values to each that proves. The close must then pay exactly what is due.

**How it showed.** Of the first 5,554 contracts that proved, 32 lost their pot.

| Cause | Fix |
|---|---|
| A bundle weighs more than what is in it | It counts as building a value |
| `emit`'s address was checked only if it was a caller's own value | It is a need like any other, which Nil also meets |
| `take` was thought to work on texts, and `nth`, `toMap`, `hexToBytes`, `%%` and a look-up in the registry had no types at all if no caller chose the operand | Each has the machine's types |

**Cost.** None seen: no other source changed its verdict.
