# A chain of services overflowed the stack

- Ids: `services-overflow-the-stack`
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java)

Nesting was limited to 96 in each service, but a call passes through 16 and a block. `s.f(x) + x + x ...` in each took over 1 MB of stack, and one call stopped all four validators of a devnet.
A little less depth failed only once the evaluator had been compiled by C1, so validators could also have differed.

**Fix.** The transaction counts its depth, and a call of another service from past 160 aborts. So no call is deeper than 256.

| Not chosen | Why |
|---|---|
| Larger stacks | Every thread that runs a ledger would need one |
| Depth as a fourth constant of a method | It would refuse at deployment, which is kinder, but changes every signature's format for code that no one writes |
