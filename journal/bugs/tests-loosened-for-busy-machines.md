# Limits of stack and time, and a test of copies, were loosened when they failed now and then

- Ids: K58
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`HostileTest.checkingAServiceNeedsLittleStackUnderEachCompiler`](../../tools/hostile/src/test/java/tollgate/hostile/HostileTest.java), [`SubmitTest`](../../clients/java/src/test/java/tollgate/client/SubmitTest.java), [`tools/upgrade`](../../tools/upgrade)

**The stack** for checking hostile services went from 160 to 384 KiB. The old test was wrong: it passed only if the optimizing compiler had got there first. Each compiler now has a JVM and a limit of its own, so growth fails every time.

| Compiler | Need in KiB, to the next 16 | Limit |
|---|---|---|
| C2 alone | At most 144 | 160 |
| None | 192 | 208 |
| C1 with profiling | 304 | 320 |

We had expected the interpreter to fit in 160, and it does not. A validator's threads have 1,024.

**Starts** in the tests of upgrades and handovers had gone from 120 to 600 s. They have 120 s again, as has the release's. In 0.7.0 a script, `tools/within`, stretched those seconds by the whole host's load, up to 600, so a slow start could pass on a busy machine. It is gone, and each start has `--timeout 120` by the clock.

**The test of copies** had stopped forbidding every deployment to the neighbour. Between its three bursts the client may rightly pass over an idler. The old assertion is back, on one burst of the same 300, and the three bursts stay as a second test.
