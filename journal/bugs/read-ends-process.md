# A client's read that throws, or that meets a damaged page, ends the validator

- Ids: A
- Status: fixed
- Found by: a model's review of 0.4.0
- Test: [`FailingReadsTest`](../../tools/sim/src/test/java/tollgate/sim/stories/FailingReadsTest.java)

**How it showed.** A balance, a state page or a dry run that read a damaged page exited with "this is a bug", where a cut that reads the same page starts a recovery.
Any bug in the machine let one unsigned dry run stop a validator, as [the joint caller's](joint-caller-halts.md) did.

**Cause.** Cuts and the door reached the ledger through a handler for damage. Clients' reads had a path of their own, with none.

**Fix.** All of them now go through `GuardedLedger`. A read that fails is answered `behind`, and then:

| It met | The validator |
|---|---|
| Damage | recovers from an older snapshot or its peers, as after a cut |
| Any other exception | logs it, and opens the rules on the store again. A read writes nothing to the store, so that forgets all that a half-done dry run left |
| The end of the stack, or a second exception while opening | goes back to its last snapshot, and replays |

A cut that throws still halts. Counting it as empty would turn a local bug into drift.
Running out of heap ends the process by the JVM's option, so [what a read may load](heavy-terms-fill-heap.md) is bounded instead.

**Cost.** Opening the rules again reads the open runs and the delayed queue, and is charged to the readers' share of time.
